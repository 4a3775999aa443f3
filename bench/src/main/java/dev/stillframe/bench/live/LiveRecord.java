package dev.stillframe.bench.live;

import dev.stillframe.bench.check.Hindsight;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.market.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** All that the watchers and the pollers were told. It is read only once their event loops have stopped. */
final class LiveRecord {
    /** An acknowledged update of the row that all the hot tabs depend on. */
    record Change(long frame, long atMicros) {}

    final List<Tab> warmupTabs = new ArrayList<>();
    final List<Tab> tabs = new ArrayList<>();
    final List<Tab> hotTabs = new ArrayList<>();
    final List<Change> hotChanges = new ArrayList<>();
    final List<Poller> pollers = new ArrayList<>();

    Stream<Tab> allTabs() {
        return Stream.of(warmupTabs, tabs, hotTabs).flatMap(List::stream);
    }

    Stream<Poller.Poll> polls() {
        return pollers.stream().flatMap(poller -> poller.answered.stream());
    }

    /** Returns, in order, how long after its update's acknowledgement each answer that was pushed in this part arrived. */
    long[] check(Hindsight hindsight, Timetable.Part timed) {
        polls().toList().parallelStream().forEach(poll -> hindsight.check(poll.page(), poll.answer()));
        return allTabs().toList().parallelStream()
                .flatMapToLong(tab -> check(tab, hindsight, timed))
                .sorted()
                .toArray();
    }

    /** Until the last of the hot tabs had an event that shows a change. Infinite if one never did. */
    double msUntilAllKnow(Change change) {
        return hotTabs.stream()
                .mapToDouble(tab -> tab.events.stream()
                        .filter(event -> event.frame() >= change.frame())
                        .mapToDouble(event -> (double) (event.atMicros() - change.atMicros()) / 1000)
                        .findFirst()
                        .orElse(Double.POSITIVE_INFINITY))
                .max()
                .orElseThrow();
    }

    /** Every page must be right after every event, whether or not that brought it. */
    private static LongStream check(Tab tab, Hindsight hindsight, Timetable.Part timed) {
        LongStream.Builder delays = LongStream.builder();
        for (int i = 0; i < tab.pages.size(); i++) {
            Call.Page page = tab.pages.get(i);
            Reply.Answer held = null;
            long frame = 0;
            for (Tab.Event event : tab.events) {
                Reply.Answer pushed = event.answers()[i];
                if (pushed != null) {
                    hindsight.check(page, pushed);
                    if (held != null && timed.has(event.atMicros())) {
                        delays.add(hindsight.microsSinceChange(page, frame, event.frame(), event.atMicros()));
                    }
                    held = pushed;
                } else if (held != null) {
                    hindsight.checkStill(page, held, event.frame());
                } else {
                    tab.malformed.add("the first event has no answer for " + page.describe());
                }
                frame = event.frame();
            }
        }
        return delays.build();
    }
}
