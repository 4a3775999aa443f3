package dev.stillframe.core.group.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Explores every order of clean stops, crashes, starts, joins and commits in one group, up to a number of clean stops.
 *
 * <p>Raft is taken as sound: a quorum elects and commits in one step, and loses an entry only if none of its members holds the newest.
 * Any majority may be the one that is connected, which covers partitions. Any start may be on any copy of its disk, with no bound on
 * how many. The quorum of all replicas is taken as safe, since batons do not change it.
 */
final class BatonModel {
    enum Design {
        /** The rules of {@link Batons}. */
        BUILT,
        LEFT_WITH_TWO_PEERS,
        /** The same, but a quorum counts the resumed process only if the peer that granted it is a member. */
        COUNTED_ONLY_BESIDE_ITS_GRANTOR,
        /** Also what a late copy of the message that leaves a baton would do. */
        KEPT_ON_THE_HOLDERS_DISK,
        NEVER_SPENT,
        GOOD_FOR_ANY_DISK,
        VOTES_AFTER_LEAVING_IT,
        /** A later process cancels the baton only if its holder takes part in letting it join. */
        CANCELLED_ONLY_AT_THE_HOLDER,
        FORGETS_THE_JOINS_OF_OTHERS,
        /** A process outside the group may hold it instead, with the joins that its replica knew. It hears of no later ones. */
        HELD_OUTSIDE,
        /** The same, but one process holds all of a group's, and drops the last when it takes the next. */
        ONE_HELD_OUTSIDE
    }

    /** @param loss the shortest story that loses an entry, or nothing */
    record Verdict(int states, List<String> loss) {}

    /**
     * Each baton is one bit in these sets.
     *
     * @param current whether it holds the newest committed entry
     * @param resumes the first baton of the process that it continues, if any
     * @param granted the batons that it has given to the latest process of their replica
     * @param superseded the batons whose replica it knows to have joined anew since
     */
    private record Replica(
            boolean counts, boolean current, int resumes, int superseded, int left, int holds, int granted) {
        long rank() {
            long flags = (counts ? 2L : 0L) + (current ? 1L : 0L);
            return (long) granted << 34
                    | flags << 32
                    | (long) resumes << 24
                    | (long) superseded << 16
                    | (long) left << 8
                    | holds;
        }

        Replica with(boolean isCurrent, int known) {
            return new Replica(counts, isCurrent, resumes, known, left, holds, granted);
        }

        Replica granting(int batons) {
            return new Replica(counts, current, resumes, superseded, left, holds, batons);
        }

        Replica holding(int batons) {
            return new Replica(counts, current, resumes, superseded, left, batons, granted);
        }

        Replica restarted() {
            return new Replica(false, false, 0, 0, left, 0, 0);
        }

        Replica joined(int known) {
            return new Replica(true, true, 0, known, left, holds, granted);
        }
    }

    /**
     * @param current whether the disk at the stop has the newest committed entry
     * @param outside the joins that a holder outside the group keeps with it, or {@link #NOT_OUTSIDE}
     */
    private record Baton(int resumes, boolean current, int outside) {
        Baton heldOutside(int joins) {
            return new Baton(resumes, current, joins);
        }
    }

    private record State(List<Replica> replicas, List<Baton> batons) {
        State with(int replica, UnaryOperator<Replica> change) {
            List<Replica> changed = new ArrayList<>(replicas);
            changed.set(replica, change.apply(replicas.get(replica)));
            return new State(changed, batons);
        }

        /** Replicas differ only by their states, so their order says nothing. */
        State sorted() {
            List<Replica> sorted = new ArrayList<>(replicas);
            sorted.sort(Comparator.comparingLong(Replica::rank));
            return new State(sorted, batons);
        }
    }

    private record Step(State from, String story) {}

    private static final int NOT_OUTSIDE = -1;

    private final Design design;
    private final int size;
    private final int mostStops;
    private final int[] majorities;
    private final Map<State, Step> seen = new HashMap<>();
    private final Queue<State> open = new ArrayDeque<>();

    private BatonModel(Design design, int size, int mostStops) {
        this.design = design;
        this.size = size;
        this.mostStops = mostStops;
        this.majorities = IntStream.range(0, 1 << size)
                .filter(members -> Integer.bitCount(members) == size / 2 + 1)
                .toArray();
    }

    static Verdict check(Design design, int size, int mostStops) {
        return new BatonModel(design, size, mostStops).explore();
    }

    private Verdict explore() {
        var founder = new Replica(true, true, 0, 0, 0, 0, 0);
        reach(null, "", new State(Stream.generate(() -> founder).limit(size).toList(), List.of()));
        while (!open.isEmpty()) {
            State state = open.remove();
            for (int quorum : majorities) {
                if (isQuorum(state, quorum)) {
                    if (members(state, quorum).noneMatch(Replica::current)) {
                        return new Verdict(seen.size(), storyOf(state));
                    }
                    commit(state, quorum);
                }
            }
            reach(state, "all replicas elect together", joinAll(state));
            for (int replica = 0; replica < size; replica++) {
                if (replica == 0 || !state.replicas.get(replica).equals(state.replicas.get(replica - 1))) {
                    reach(state, "a replica crashes", state.with(replica, Replica::restarted));
                    stop(state, replica);
                    claim(state, replica);
                    claimOutside(state, replica);
                    reviveBatons(state, replica);
                }
            }
        }
        return new Verdict(seen.size(), List.of());
    }

    private boolean isQuorum(State state, int quorum) {
        int resumed = 0;
        for (int replica = 0; replica < size; replica++) {
            if (has(quorum, replica)) {
                if (!state.replicas.get(replica).counts) {
                    return false;
                }
                resumed |= state.replicas.get(replica).resumes;
            }
        }
        int granted = members(state, quorum).mapToInt(Replica::granted).reduce(0, (a, b) -> a | b);
        if (design == Design.COUNTED_ONLY_BESIDE_ITS_GRANTOR && (resumed & ~granted) != 0) {
            return false;
        }
        return design == Design.CANCELLED_ONLY_AT_THE_HOLDER || (resumed & knownTo(state, quorum)) == 0;
    }

    private void commit(State state, int quorum) {
        reach(state, "a majority commits", committed(state, quorum, knownTo(state, quorum)));
        for (int replica = 0; replica < size; replica++) {
            if (!state.replicas.get(replica).counts) {
                int known = knownTo(state, quorum | 1 << replica) | state.replicas.get(replica).left;
                State next = committed(state, quorum, known).with(replica, each -> each.joined(known));
                reach(state, "a restarted replica joins", next);
            }
        }
    }

    /** Only the quorum has the new entry, and no copy of any disk. */
    private State committed(State state, int quorum, int known) {
        List<Replica> replicas = new ArrayList<>();
        for (Replica each : state.replicas) {
            replicas.add(has(quorum, replicas.size()) ? each.with(true, known) : each.with(false, each.superseded));
        }
        return new State(
                replicas,
                state.batons.stream()
                        .map(baton -> new Baton(baton.resumes, false, baton.outside))
                        .toList());
    }

    private State joinAll(State state) {
        int everyone = (1 << size) - 1;
        int before = knownTo(state, everyone);
        int[] joining = IntStream.range(0, size)
                .filter(each -> !state.replicas.get(each).counts || (state.replicas.get(each).resumes & before) != 0)
                .toArray();
        int known =
                IntStream.of(joining).map(each -> state.replicas.get(each).left).reduce(before, (a, b) -> a | b);
        State next = committed(state, everyone, known);
        for (int replica : joining) {
            next = next.with(replica, each -> each.joined(known));
        }
        return next;
    }

    private void stop(State state, int replica) {
        Replica leaver = state.replicas.get(replica);
        if (!leaver.counts || state.batons.size() == mostStops) {
            return;
        }
        int baton = 1 << state.batons.size();
        List<Baton> batons = new ArrayList<>(state.batons);
        batons.add(new Baton(leaver.resumes == 0 ? baton : leaver.resumes, leaver.current, NOT_OUTSIDE));
        State stopped = new State(state.replicas, batons).with(replica, each -> {
            var left = new Replica(
                    true, each.current, each.resumes, each.superseded, each.left | baton, each.holds, each.granted);
            return design == Design.VOTES_AFTER_LEAVING_IT ? left : left.restarted();
        });
        int told = design == Design.FORGETS_THE_JOINS_OF_OTHERS ? 0 : leaver.superseded;
        if (design == Design.HELD_OUTSIDE || design == Design.ONE_HELD_OUTSIDE) {
            List<Baton> kept = new ArrayList<>(batons);
            if (design == Design.ONE_HELD_OUTSIDE) {
                kept.replaceAll(each -> each.heldOutside(NOT_OUTSIDE));
            }
            kept.add(kept.removeLast().heldOutside(told));
            reach(state, "a replica leaves its baton outside", new State(stopped.replicas, kept));
        }
        UnaryOperator<Replica> keep =
                each -> each.with(each.current, each.superseded | told).holding(each.holds | baton);
        for (int holder = 0; holder < size; holder++) {
            for (int second = holder; second < size; second++) {
                if (holder != replica
                        && second != replica
                        && (second == holder
                                || design == Design.LEFT_WITH_TWO_PEERS
                                || design == Design.COUNTED_ONLY_BESIDE_ITS_GRANTOR)) {
                    reach(
                            state,
                            "a replica stops cleanly",
                            stopped.with(holder, keep).with(second, keep));
                }
            }
        }
    }

    /** It starts on the disk of that stop, which may be a copy that was put back. */
    private void claim(State state, int replica) {
        Replica claimant = state.replicas.get(replica);
        for (int holder = 0; holder < size && !claimant.counts; holder++) {
            Replica keeper = state.replicas.get(holder);
            for (int number = 0; number < state.batons.size(); number++) {
                Baton baton = state.batons.get(number);
                if (has(keeper.holds & claimant.left, number) && (keeper.superseded & baton.resumes) == 0) {
                    int kept = design == Design.NEVER_SPENT ? keeper.holds : keeper.holds & ~(1 << number);
                    var resumed = new Replica(
                            true,
                            baton.current && design != Design.GOOD_FOR_ANY_DISK,
                            baton.resumes,
                            claimant.superseded | keeper.superseded,
                            claimant.left,
                            claimant.holds,
                            claimant.granted);
                    State next = state.with(holder, each -> each.holding(kept)).with(replica, _ -> resumed);
                    if (design == Design.COUNTED_ONLY_BESIDE_ITS_GRANTOR) {
                        for (int peer = 0; peer < size; peer++) {
                            int given = peer == holder ? baton.resumes : 0;
                            next = next.with(peer, each -> each.granting((each.granted & ~claimant.left) | given));
                        }
                    }
                    reach(state, "a replica resumes on the disk of stop " + (number + 1), next);
                }
            }
        }
    }

    private void claimOutside(State state, int replica) {
        Replica claimant = state.replicas.get(replica);
        for (int number = 0; number < state.batons.size() && !claimant.counts; number++) {
            Baton baton = state.batons.get(number);
            if (has(claimant.left, number) && baton.outside != NOT_OUTSIDE) {
                List<Baton> spent = new ArrayList<>(state.batons);
                spent.set(number, baton.heldOutside(NOT_OUTSIDE));
                var resumed = new Replica(
                        true,
                        baton.current,
                        baton.resumes,
                        claimant.superseded | baton.outside,
                        claimant.left,
                        claimant.holds,
                        0);
                reach(
                        state,
                        "a replica resumes on the disk of stop " + (number + 1),
                        new State(state.replicas, spent).with(replica, _ -> resumed));
            }
        }
    }

    private void reviveBatons(State state, int replica) {
        if (design == Design.KEPT_ON_THE_HOLDERS_DISK) {
            int others = ((1 << state.batons.size()) - 1) & ~state.replicas.get(replica).left;
            reach(
                    state,
                    "a holder's old disk is put back",
                    state.with(replica, each -> each.restarted().holding(others)));
        }
    }

    private void reach(State from, String story, State next) {
        State sorted = next.sorted();
        if (seen.putIfAbsent(sorted, new Step(from, story)) == null) {
            open.add(sorted);
        }
    }

    private List<String> storyOf(State last) {
        List<String> story = new ArrayList<>(List.of("a majority without the newest entry elects"));
        for (Step step = seen.get(last); step.from != null; step = seen.get(step.from)) {
            story.addFirst(step.story);
        }
        return story;
    }

    private int knownTo(State state, int quorum) {
        int known = 0;
        for (int replica = 0; replica < size; replica++) {
            known |= has(quorum, replica) ? state.replicas.get(replica).superseded : 0;
        }
        return known;
    }

    private Stream<Replica> members(State state, int quorum) {
        return IntStream.range(0, size).filter(each -> has(quorum, each)).mapToObj(state.replicas::get);
    }

    private static boolean has(int set, int member) {
        return (set >> member & 1) == 1;
    }
}
