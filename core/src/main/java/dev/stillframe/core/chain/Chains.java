package dev.stillframe.core.chain;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.cluster.Memory;
import dev.stillframe.core.cluster.Settings;
import dev.stillframe.core.cluster.Topology;
import dev.stillframe.core.host.ServiceLog;
import dev.stillframe.core.metrics.Counters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** All chains that run on this node: it shares views among them, runs their calls, and keeps their deadlines. */
public final class Chains {
    /** Counted steps in one turn, a few milliseconds' worth, after which links and consensus get their go. */
    private static final long TURN_STEPS = 1_000_000;

    /** About what the platform spends on a run, beside the method's own steps. */
    private static final long RUN_STEPS = 500;

    private static final int KEPT_VIEWS = 8;

    private final Settings settings;
    private final Source source;
    private final Counters counters;
    private final LongSupplier clock;
    private final ServiceLog log;
    private final List<Chain> running = new ArrayList<>();
    private final ArrayDeque<Chain> ended = new ArrayDeque<>();
    private final ArrayDeque<View> views = new ArrayDeque<>();
    private final List<GroupView> loading = new ArrayList<>();

    // By depth. The deepest calls run first, so that a caller finds its answers complete and runs only once more.
    private final List<ArrayDeque<Call>> runnable = new ArrayList<>();
    private final List<Allowance> allowances = new ArrayList<>();
    private final SlowLane slowLane = new SlowLane();
    private final Foresight foresight = new Foresight();
    private final Lookahead lookahead = new Lookahead();
    private final Results results;
    private final Footprint footprint;
    private Catalog newest = Catalog.EMPTY;
    private boolean inSlowLane;
    private int deepest;
    private long stepsLeft;

    /** {@code clock} is monotonic, in microseconds. */
    public Chains(
            Settings settings, Memory memory, Source source, Counters counters, LongSupplier clock, ServiceLog log) {
        this.log = log;
        this.settings = settings;
        this.source = source;
        this.counters = counters;
        this.clock = clock;
        this.results = new Results(settings.heapShareBytes(Limit.RESULT_CACHE_HEAP_PERCENT));
        this.footprint = new Footprint(settings.heapBytes(), memory);
        for (int depth = 0; depth <= settings.limits().get(Limit.CALL_DEPTH); depth++) {
            runnable.add(new ArrayDeque<>());
            allowances.add(new Allowance(0, 0));
        }
    }

    /** Starts a chain. {@code done} is called in a later {@link #turn}, by the deadline. */
    public Chain start(Terms terms, Extras extras, Chain.Opening opening, Consumer<Chain> done) {
        Chain chain = new Chain(viewOf(terms.frame()), terms, extras, opening, done);
        running.add(chain);
        chain.open();
        return chain;
    }

    /** Starts a chain for a caller that runs elsewhere. */
    public Chain ask(Question question, Terms terms, Extras extras, Consumer<Conclusion> done) {
        return start(
                terms, extras, catalog -> question.bind(catalog, limits()), chain -> done.accept(chain.conclusion()));
    }

    public int count() {
        return running.size();
    }

    public long resultBytes() {
        return results.usedBytes();
    }

    /** Whether a turn would have work to do at once. */
    public boolean hasWork() {
        return deepest > 0 || !ended.isEmpty() || slowLane.hasWork();
    }

    /** Runs what can run, reports the chains that ended, and returns the earliest deadline. */
    public long turn(long now) {
        retryLoading();
        stepsLeft = TURN_STEPS;
        while (deepest > 0 && stepsLeft > 0) {
            Call call = runnable.get(deepest).poll();
            if (call == null) {
                deepest--;
            } else {
                run(call);
            }
        }
        slowLane.othersRan(TURN_STEPS - stepsLeft);
        if (slowLane.hasWork()) {
            runSlowLane();
        }
        long earliest = Long.MAX_VALUE;
        for (Chain chain : running) {
            if (!chain.isOver() && chain.terms().deadlineAt() <= now) {
                chain.abort(chain.lateness());
            } else if (!chain.isOver()) {
                earliest = Math.min(earliest, chain.terms().deadlineAt());
            }
        }
        running.removeIf(Chain::isOver);
        slowLane.dropEnded();
        for (Chain chain = ended.poll(); chain != null; chain = ended.poll()) {
            chain.report();
        }
        return earliest;
    }

    /** Runs a new callee inside its caller, which then need not halt if the callee's rows are at hand. */
    void runOrSchedule(Call call) {
        if (hasStepsLeft()) {
            run(call);
        } else {
            schedule(call);
        }
    }

    boolean hasStepsLeft() {
        return stepsLeft > 0;
    }

    /** Counts work that was done outside any call's run towards this turn. */
    void countSteps(long steps) {
        stepsLeft -= steps;
    }

    void schedule(Call call) {
        runnable.get(call.depth).add(call);
        deepest = Math.max(deepest, call.depth);
    }

    SlowLane slowLane() {
        return slowLane;
    }

    Results results() {
        return results;
    }

    Foresight foresight() {
        return foresight;
    }

    Lookahead lookahead() {
        return lookahead;
    }

    Footprint footprint() {
        return footprint;
    }

    void ended(Chain chain) {
        ended.add(chain);
    }

    void whenLoaded(GroupView group) {
        loading.add(group);
    }

    Source source() {
        return source;
    }

    ServiceLog log() {
        return log;
    }

    Counters counters() {
        return counters;
    }

    Limits limits() {
        return settings.limits();
    }

    Topology topology() {
        return settings.topology();
    }

    int groups() {
        return settings.topology().groups();
    }

    int group() {
        return settings.group();
    }

    int self() {
        return settings.self();
    }

    long preciseNow() {
        return clock.getAsLong();
    }

    private void runSlowLane() {
        Call call = slowLane.poll(deepest > 0);
        stepsLeft = TURN_STEPS;
        inSlowLane = true;
        while (call != null) {
            run(call);
            call = stepsLeft > 0 ? slowLane.poll(false) : null;
        }
        inSlowLane = false;
        slowLane.ran(TURN_STEPS - stepsLeft);
    }

    private void run(Call call) {
        if (!call.isLive()) {
            return;
        }
        if (!inSlowLane && SlowLane.takes(call.chain)) {
            slowLane.add(call);
            return;
        }
        long steps = call.run.run(allowances.get(call.depth), inSlowLane ? Long.MAX_VALUE : SlowLane.SHORT_RUN_STEPS);
        stepsLeft -= RUN_STEPS + steps;
    }

    private void retryLoading() {
        if (loading.isEmpty()) {
            return;
        }
        List<GroupView> groups = List.copyOf(loading);
        loading.clear();
        for (GroupView group : groups) {
            if (group.isAwaited() && !group.confirm()) {
                loading.add(group);
            }
        }
    }

    /** What has been learnt of its methods would otherwise keep it from being unloaded. */
    private void forgetReplacedRelease() {
        if (newest != source.likelyCatalog()) {
            newest = source.likelyCatalog();
            foresight.forget();
            lookahead.forget();
            results.forget();
        }
    }

    private View viewOf(long frame) {
        for (View view : views) {
            if (view.frame() == frame && view.takesNewChains()) {
                return view;
            }
        }
        // The rows of a view that nobody uses are in the cache, and the collector would only have to move them.
        views.removeIf(View::isUnused);
        if (views.size() == KEPT_VIEWS) {
            views.removeLast();
        }
        forgetReplacedRelease();
        views.addFirst(new View(this, frame, groups()));
        return views.getFirst();
    }
}
