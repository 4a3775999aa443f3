package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups that one chain has entered, with the height and the code of each. Which code a group runs is itself a row.
 * Where that is not at hand, calls start on the likeliest code while the row travels with their first. No chain ends
 * before every such guess is confirmed, and a wrong one starts it again.
 */
final class TouchedGroups {
    /** Binds a call as a given release understands it. */
    @FunctionalInterface
    interface Binding {
        Invocation bind(Catalog catalog) throws Refusal;
    }

    /** Groups disagree about a shard's place only while it moves, so a longer search is following guesses in a ring. */
    private static final int MOST_REDIRECTIONS = 16;

    private final Source source;
    private final ChainState chain;
    private final Lookups lookups;

    /** By group, the code on which its calls run. Null for a group that has not been entered. */
    private @Nullable Catalog[] catalogs;

    /** By group, the release of the last call that was found to run there. */
    private @Nullable Placement[] running;

    private int enteredCount;
    private Heights heights;
    private final List<Integer> guessed = new ArrayList<>(0);

    /** The groups that have only said where a shard has gone. Its new group's word is enough, so the answer does not name them. */
    private Set<Integer> passed = Set.of();

    private boolean callsAway;
    private List<LostTime> lostElsewhere = List.of();

    /** A group whose code the chain awaits, and whose jar may never come here. */
    private int lackingJar = Topology.NO_GROUP;

    TouchedGroups(ChainHost host, ChainState chain, Lookups lookups) {
        this.source = host.source;
        this.lookups = lookups;
        this.chain = chain;
        this.catalogs = new Catalog[host.settings.topology().groupBound()];
        this.running = new Placement[catalogs.length];
        this.heights = new Heights(catalogs.length);
    }

    /** The code that a group runs, or a guess of it. */
    Catalog enter(int group) {
        Catalog known = group < catalogs.length ? catalogs[group] : null;
        if (!passed.isEmpty()) {
            passed.remove(group);
        }
        return known != null ? known : enterFirst(group);
    }

    /** Enters a shard's group, and returns whether that runs this very shard, as far as is known. */
    boolean runs(Shard shard) {
        return runs(shard.group(), shard.placement());
    }

    boolean runs(int group, Placement placement) {
        return isKnownToRun(group, placement) || findsRunning(group, placement);
    }

    /** {@link #runs}, for a group whose state is at hand and is not quarantined. */
    boolean runs(int group, Placement placement, GroupState state) {
        if (group >= catalogs.length
                || catalogs[group] != null
                || !passed.isEmpty()
                || !state.catalog().placements().contains(placement)) {
            return runs(group, placement);
        }
        noteHeight(group, state);
        catalogs[group] = state.catalog();
        running[group] = placement;
        enteredCount++;
        return true;
    }

    /** Whether a group has been entered, and found to run this very placement. */
    boolean isKnownToRun(int group, Placement placement) {
        return group < running.length && running[group] == placement;
    }

    /**
     * Finds where a chain's first call runs. Its guess came from whatever the thread ran last, so the groups on the way are
     * forgotten, and the answer is the one that a right guess would give.
     */
    Invocation place(Invocation guess, Binding binding) throws Refusal {
        Invocation placed = follow(guess, binding);
        if (enteredCount > 1) {
            clear();
            enter(placed.shard().group());
        }
        return placed;
    }

    /** Binds a call again until it names a group whose own catalog agrees that the shard is there. */
    Invocation follow(Invocation guess, Binding binding) throws Refusal {
        Invocation invocation = guess;
        for (int left = MOST_REDIRECTIONS; left > 0; left--) {
            int group = invocation.shard().group();
            boolean wasUsed = isUsed(group);
            Catalog catalog = enter(group);
            if (catalog.runs(invocation.shard())) {
                return invocation;
            }
            passUnless(wasUsed, group);
            invocation = binding.bind(catalog);
        }
        throw new Refusal(Code.UNAVAILABLE, "no group has " + guess.shard().name() + " in this frame");
    }

    private boolean findsRunning(int group, Placement placement) {
        boolean wasUsed = isUsed(group);
        boolean runs = enter(group).placements().contains(placement);
        running[group] = runs ? placement : null;
        passUnless(runs || wasUsed, group);
        return runs;
    }

    private boolean isUsed(int group) {
        return (heights.has(group) || (group < catalogs.length && catalogs[group] != null))
                && (passed.isEmpty() || !passed.contains(group));
    }

    /** A proof needs the row by which a group has sent a call on. */
    private void passUnless(boolean used, int group) {
        if (!used && !chain.extras.proving()) {
            passed = passed.isEmpty() ? new HashSet<>() : passed;
            passed.add(group);
        }
    }

    private Catalog enterFirst(int group) {
        if (group >= catalogs.length) {
            catalogs = Arrays.copyOf(catalogs, group + 1);
            running = Arrays.copyOf(running, group + 1);
        }
        Catalog catalog = confirmed(group);
        if (catalog == null) {
            catalog = source.likelyCatalog();
            guessed.add(group);
        }
        catalogs[group] = catalog;
        enteredCount++;
        return catalog;
    }

    /** Compares the guesses with the rows that have come, and returns false if one was wrong. */
    boolean confirmGuesses() {
        lackingJar = Topology.NO_GROUP;
        boolean right = true;
        for (int i = guessed.size() - 1; i >= 0; i--) {
            int group = guessed.get(i);
            Catalog actual = confirmed(group);
            if (actual != null) {
                right &= actual.runsAs(Objects.requireNonNull(catalogs[group]));
                catalogs[group] = actual;
                guessed.remove(i);
            }
        }
        return right;
    }

    boolean areConfirmed() {
        return guessed.isEmpty();
    }

    void clear() {
        Arrays.fill(catalogs, null);
        Arrays.fill(running, null);
        heights = new Heights(catalogs.length);
        enteredCount = 0;
        guessed.clear();
        passed = Set.of();
        lostElsewhere = List.of();
    }

    /** Of the groups that are confirmed, and those that moved calls entered. A refusal may rest on those that were only passed. */
    Heights heights() {
        if (passed.isEmpty() || chain.refusal() != null) {
            return heights;
        }
        Heights used = new Heights(catalogs.length);
        for (int group = heights.next(0); group >= 0; group = heights.next(group + 1)) {
            if (!passed.contains(group)) {
                used.add(group, heights.of(group));
            }
        }
        return used;
    }

    /** Every group that was entered here, whether or not its height has come. */
    IntStream entered() {
        return IntStream.range(0, catalogs.length).filter(group -> catalogs[group] != null);
    }

    /** Notes the groups that a moved call entered, and their lost times. */
    void note(Conclusion elsewhere) {
        heights.addAll(elsewhere.heights());
        if (!passed.isEmpty()) {
            passed.removeIf(elsewhere.heights()::has);
        }
        lostElsewhere = LostTime.union(lostElsewhere, elsewhere.lost());
    }

    /** Once all are confirmed: their lost times, and those of the groups that moved calls entered. */
    List<LostTime> lost() {
        List<LostTime> lost = lostElsewhere;
        for (Catalog catalog : catalogs) {
            if (catalog != null) {
                lost = LostTime.union(lost, catalog.lost());
            }
        }
        return lost;
    }

    /** Once all are confirmed: refuses a read that has entered a stopped group. */
    void requireNoneStopped() throws Refusal {
        for (int group = 0; group < catalogs.length; group++) {
            Catalog catalog = catalogs[group];
            if (catalog != null && catalog.isStopped()) {
                throw new Refusal(Deployment.onceStopped(group));
            }
        }
    }

    /** Why a group that was entered holds the chain up, if one does. */
    @Nullable
    String trouble() {
        if (lackingJar != Topology.NO_GROUP) {
            return "this node lacks a jar that " + Topology.groupName(lackingJar) + " runs: deploy again";
        }
        return entered()
                .mapToObj(source::trouble)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    boolean lacksJar() {
        return lackingJar != Topology.NO_GROUP;
    }

    void callLeft() {
        callsAway = true;
    }

    boolean hasCallsAway() {
        return callsAway;
    }

    /** Notes a group's height and returns its code, or else has the chain wait for what is missing and returns null. */
    private @Nullable Catalog confirmed(int group) {

        GroupState state = source.stateOf(group, chain.terms.frame());
        if (state == null) {
            Lookup row = lookups.await(group, Lookups.DEPLOYMENT_KEY);
            if (!row.isFilled()) {
                return null;
            }
            Catalog catalog = source.catalog(row.value());
            if (catalog == null) {
                chain.await();
                source.load(row.value(), chain.terms.deadlineAt(), () -> lackingJar = group, chain::arrived);
                return null;
            }
            state = new GroupState(row.height(), catalog);
        }
        noteHeight(group, state);
        if (state.catalog().isQuarantined()) {
            chain.refuse(Deployment.whileQuarantined(group));
        }
        return state.catalog();
    }

    private void noteHeight(int group, GroupState state) {
        if (!heights.add(group, state.height())) {
            throw new IllegalStateException("one frame has two heights of " + Topology.groupName(group));
        }
    }
}
