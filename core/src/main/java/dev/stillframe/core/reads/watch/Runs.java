package dev.stillframe.core.reads.watch;

import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The runs that a lane's streams have asked for. Those that want one watch at one frame share a run. */
final class Runs {
    /** Hears how a run has ended. */
    interface Waiter {
        /** @param first whether no other waiter has been given this, and so has counted its memory */
        void ended(int index, Observation observation, boolean first);

        void refused(Failure why);
    }

    private record Place(Waiter waiter, int index) {}

    static final class Run {
        private final Watch watch;
        private final long frame;
        private final List<Place> places = new ArrayList<>(1);

        private Run(Watch watch, long frame) {
            this.watch = watch;
            this.frame = frame;
        }
    }

    private final WatchLane lane;
    private final Counters counters;
    private final BiConsumer<Watch, Observation> learn;

    /** No stream begins a move while any wait here, so these are few. */
    private final ArrayDeque<Run> unstarted = new ArrayDeque<>();

    Runs(WatchLane lane, Counters counters, BiConsumer<Watch, Observation> learn) {
        this.lane = lane;
        this.counters = counters;
        this.learn = learn;
    }

    void ask(Watch watch, long frame, Waiter waiter, int index) {
        Run run = watch.running;
        if (run == null || run.frame != frame) {
            run = new Run(watch, frame);
            watch.running = run;
            unstarted.add(run);
        }
        run.places.add(new Place(waiter, index));
    }

    /** Starts as many as the lanes have room for, and returns whether that was all. */
    boolean start(long now) {
        while (!unstarted.isEmpty() && lane.hasRoom(now)) {
            Run run = unstarted.remove();
            counters.increment(Counter.WATCH_RUNS);
            lane.run(run.watch.request, run.frame, now, seen -> ended(run, seen), why -> refused(run, why));
        }
        return unstarted.isEmpty();
    }

    private void ended(Run run, Observation observation) {
        close(run);
        learn.accept(run.watch, observation);
        for (int i = 0; i < run.places.size(); i++) {
            Place place = run.places.get(i);
            place.waiter().ended(place.index(), observation, i == 0);
        }
    }

    private static void refused(Run run, Failure why) {
        close(run);
        run.places.forEach(place -> place.waiter().refused(why));
    }

    private static void close(Run run) {
        if (run.watch.running == run) {
            run.watch.running = null;
        }
    }
}
