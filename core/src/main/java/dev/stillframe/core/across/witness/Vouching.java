package dev.stillframe.core.across.witness;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.cluster.Witnesses;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the {@linkplain dev.stillframe.core.across.witness rule}: it asks its group's witnesses, and then its
 * neighbours, and gives its own {@link Recollection}. Each new leader asks the witnesses too, until all have answered, in case its group
 * went on without the only witness of a loss.
 */
public final class Vouching {
    private static final long NEVER = Long.MAX_VALUE;

    /** A nonce that matches no question. */
    private static final long UNASKED = -1;

    private static final long ASK_AGAIN_MICROS = 50_000;

    /** After a long wait it asks less often. */
    private static final long LONGEST_PAUSE_MICROS = 500_000;

    /** An older answer may be from before the group last ran. */
    private static final long ANSWER_LIFE_MICROS = 5_000_000;

    /** How long it waits for all its witnesses, before most will do. The slowest may be the one that knows. */
    private static final long ALL_MICROS = 2_000_000;

    /** In a cluster of one node, no other disk could know better, and a group that is silent for this long is out of order. */
    private static final long SAME_NODE_MICROS = 5_000_000;

    /** What a replica's whole log comes to, though it may not be applied yet. */
    public interface Log {
        long lastStamp();

        /** False while the state that the log goes on from is being replaced. */
        boolean hasState();

        /** Whether its group is being added, and has never held a shard. The other groups may not know of it yet. */
        boolean isOfNewGroup();

        /** The cluster once the change that its group has agreed is in effect. */
        Topology agreedAfter(Topology now);

        /** For a row that no read uses. With no state, it is null unless the log has it. */
        byte @Nullable [] lastValue(byte[] key);
    }

    /** Answers count only in the phase in which they were asked for. */
    private enum Phase {
        SILENT,
        /** A majority backs it, but not all. It cannot be elected, and asks only so that it can answer its neighbours. */
        BACKED,
        CANDIDATE,
        LEADER
    }

    private final Node node;
    private final Raft raft;
    private final Horizon horizon;
    private final Leaders leaders;
    private final Log log;
    private final Recollection recollection;

    /** Added to the time of a question, so that an answer to an earlier run of this replica matches none. No sum is negative. */
    private final long nonce;

    /** When the question was asked that each group last answered. */
    private final Map<Integer, Long> answered = new HashMap<>();

    /** The same, for the answers that came with a doubt of the group's own disks. */
    private final Map<Integer, Long> doubted = new HashMap<>();

    /** The same, for those and for each {@link WitnessNote.Clearance}. */
    private final Map<Integer, Long> heard = new HashMap<>();

    /** The same as the first, by reader. */
    private final Map<Integer, Long> readers = new HashMap<>();

    private Phase phase = Phase.SILENT;
    private long phaseSince;
    private long askAt;

    /** Until when another group is taken to wait for its word. */
    private long awaitedUntil = Long.MIN_VALUE;

    private int rounds;

    public Vouching(Node node, Raft raft, Horizon horizon, Leaders leaders, Log log, long nonce) {
        this.node = node;
        this.raft = raft;
        this.horizon = horizon;
        this.leaders = leaders;
        this.log = log;
        this.nonce = nonce >>> 2;
        this.recollection = new Recollection(node, raft, horizon, log);
    }

    /**
     * Answers for a reader with no vote.
     *
     * @param keptStamps by group, the last stamp in the file that it found at its start, or nothing while it is reading that
     */
    public static void answerAsReader(
            Node node, Horizon horizon, int from, WitnessNote note, IntFunction<OptionalLong> keptStamps) {
        int group = node.topology().groupOf(from);
        if (note instanceof WitnessNote.Question question && node.topology().hasGroup(group)) {
            keptStamps.apply(group).ifPresent(stamp -> {
                var seals = List.of(horizon.namedSeal(group), new NamedSeal(NamedSeal.UNNAMED, stamp));
                node.send(from, new WitnessNote.Answer(question.nonce(), seals));
            });
        }
    }

    /** Takes the stamp of a block that an archive has saved. Any voter may be the one that speaks for the group. */
    public void hearFromArchive(long stamp) {
        if (node.clusterVersion() >= Version.SEVEN) {
            var seal = new NamedSeal(NamedSeal.UNNAMED, stamp);
            horizon.toldOfOwn(seal);
            node.topology().votersOf(node.group()).stream()
                    .filter(voter -> voter != node.self())
                    .forEach(voter -> node.send(voter, new WitnessNote.Answer(UNASKED, List.of(seal))));
        }
    }

    public boolean isVouchedFor() {
        return phase != Phase.BACKED && isCleared() && awaitedNeighbours().isEmpty();
    }

    /** Whether only other groups keep it from leading. */
    public boolean isWaiting() {
        return raft.needsWitnesses() && !raft.lacksDisks() && !knowsLaterBlock() && !isVouchedFor();
    }

    /** Whether it has the best log of its group, and some node knows of a later block. */
    public boolean isRefuted() {
        return raft.needsWitnesses() && knowsLaterBlock();
    }

    /** For a replica that {@link #isWaiting}. */
    public String describe() {
        String override = " If you are sure of the disks, go on without that with `stillframe force-election "
                + node.topology().nodeName(node.self()) + "`";
        if (hasEnoughAnswers() && !isCleared()) {
            return "its group has restarted, and is asking the readers whether its disks are old copies";
        }
        if (isCleared()) {
            return "its group has restarted on the same volumes as " + names(awaitedNeighbours())
                    + ", whose disks may be old copies. It goes on when they do, so see what they wait for." + override;
        }
        List<Integer> silent = silentWitnesses(ANSWER_LIFE_MICROS);
        int missing =
                Math.max(1, Witnesses.needed(witnesses().size()) - (witnesses().size() - silent.size()));
        return "its group has restarted, and cannot tell whether its disks are old copies. Start every replica of "
                + (missing < silent.size() ? missing + " of " : "")
                + names(silent)
                + ", which can tell. If those all run, see what they wait for." + override;
    }

    public void receive(int from, WitnessNote note) {
        int group = node.topology().groupOf(from);
        switch (note) {
            case WitnessNote.Question question -> {
                if (node.topology().hasGroup(group)) {
                    answer(from, question.nonce(), recollection.about(group));
                }
            }
            case WitnessNote.Answer answer -> {
                answer.seals().forEach(horizon::toldOfOwn);
                if (node.topology().isVoter(from)) {
                    note(answered, group, answer.nonce());
                    note(heard, group, answer.nonce());
                } else {
                    note(readers, from, answer.nonce());
                }
            }
            case WitnessNote.Doubt doubt -> note(doubted, group, doubt.nonce());
            case WitnessNote.Clearance clearance -> note(heard, group, clearance.nonce());
            case WitnessNote.RowQuestion question -> recollection.receive(from, question);
            case WitnessNote.Row row -> recollection.receive(from, row);
        }
    }

    /** {@code seals} is null unless it can speak as a witness. */
    private void answer(int asker, long question, @Nullable List<NamedSeal> seals) {
        awaitedUntil = node.now() + ANSWER_LIFE_MICROS;
        boolean cleared = raft.isLeader()
                ? !knowsLaterBlock()
                : phase != Phase.SILENT && (seals != null || raft.isBackedByWholeDisks()) && isCleared();
        if (seals != null) {
            if (!cleared) {
                node.sendToLeader(asker, new WitnessNote.Doubt(question));
            }
            node.sendToLeader(asker, new WitnessNote.Answer(question, seals));
        } else if (cleared) {
            node.sendToLeader(asker, new WitnessNote.Clearance(question));
        }
    }

    private void note(Map<Integer, Long> replies, int sender, long repeatedNonce) {
        long askedAt = repeatedNonce - nonce;
        if (askedAt >= phaseSince && askedAt <= node.now()) {
            replies.merge(sender, askedAt, Math::max);
        }
    }

    /** {@code proposing} is whether it leads, and has a certified state to compare the answers with. */
    public void turn(boolean proposing) {
        if (proposing) {
            enter(Phase.LEADER);
        } else if (raft.needsWitnesses()) {
            enter(Phase.CANDIDATE);
        } else if (node.now() < awaitedUntil && raft.isBackedByWholeDisks()) {
            enter(Phase.BACKED);
        } else {
            // A candidate keeps its answers from its pre-vote to its vote.
            enter(raft.leader() < 0 && phase == Phase.CANDIDATE ? Phase.CANDIDATE : Phase.SILENT);
            return;
        }
        if (askAt != NEVER && node.timers().isDue(askAt)) {
            List<Integer> silent = silentWitnesses(proposing ? node.now() - phaseSince : ANSWER_LIFE_MICROS / 2);
            // Until it is cleared itself, one answer of each neighbour is enough.
            boolean cleared = isCleared();
            Stream<Integer> neighbours = phase == Phase.CANDIDATE
                    ? awaitedNeighbours().stream().filter(group -> cleared || !heard.containsKey(group))
                    : Stream.empty();
            Stream.concat(silent.stream(), neighbours).distinct().forEach(this::ask);
            List<Integer> unheard = silentReaders();
            unheard.forEach(reader -> node.send(reader, new WitnessNote.Question(node.now() + nonce)));
            rounds++;
            long pause = Math.clamp((node.now() - phaseSince) / 50, ASK_AGAIN_MICROS, LONGEST_PAUSE_MICROS);
            askAt = proposing && silent.isEmpty() && unheard.isEmpty()
                    ? NEVER
                    : node.now() + (proposing ? LONGEST_PAUSE_MICROS : pause);
            node.timers().wakeAt(askAt);
        }
    }

    private void enter(Phase next) {
        if (phase != next) {
            phase = next;
            phaseSince = node.now();
            answered.clear();
            doubted.clear();
            heard.clear();
            readers.clear();
            recollection.beginAnew(node.now() + nonce);
            askAt = node.now();
            rounds = 0;
        }
    }

    /** Any of its voters may be the one that speaks for it, and the last known leader is the likeliest. */
    private void ask(int witness) {
        var question = new WitnessNote.Question(node.now() + nonce);
        int likeliest = leaders.node(witness);
        int other = node.topology().node(witness, rounds % node.topology().voting());
        node.sendToLeader(likeliest, question);
        if (rounds > 0 && other != likeliest) {
            node.sendToLeader(other, question);
        }
    }

    /** Whether its own log lacks nothing, by its witnesses, and by the readers that answer in time. */
    private boolean isCleared() {
        if (node.now() - phaseSince < ALL_MICROS && !silentReaders().isEmpty()) {
            return false;
        }
        return hasEnoughAnswers() && !knowsLaterBlock();
    }

    /** A reader with no vote has a disk of its own, so it may know better when all groups have gone back together. */
    private List<Integer> silentReaders() {
        if (node.clusterVersion() < Version.SEVEN || log.isOfNewGroup()) {
            return List.of();
        }
        return node.topology().readers().stream()
                .filter(node.topology()::isNonVoting)
                .filter(reader -> !readers.containsKey(reader))
                .toList();
    }

    /**
     * A group that has been idle lacks nothing on an old volume. But what it took there would be lost when the latest volume came back,
     * so it waits until each neighbour has said that it is cleared too. A silent one may be the one that is old. A group that has never
     * run is on no old volume, or is refuted itself.
     */
    private List<Integer> awaitedNeighbours() {
        if (raft.lastIndex() == 0 || log.isOfNewGroup()) {
            return List.of();
        }
        return present(horizon.witnesses().neighboursOf(node.group())).stream()
                .filter(group -> heard.containsKey(group)
                        ? heard.get(group) <= doubted.getOrDefault(group, Long.MIN_VALUE)
                        : !hasWaitedOnOneNode())
                .toList();
    }

    private boolean hasWaitedOnOneNode() {
        return node.topology().processes().size() == 1 && waitedMicros() > SAME_NODE_MICROS;
    }

    private long waitedMicros() {
        return phase == Phase.CANDIDATE || phase == Phase.BACKED ? node.now() - phaseSince : 0;
    }

    private boolean knowsLaterBlock() {
        return horizon.ownSeal() > log.lastStamp();
    }

    private boolean hasEnoughAnswers() {
        int answers = witnesses().size() - silentWitnesses(ANSWER_LIFE_MICROS).size();
        int most = log.isOfNewGroup() ? 0 : Witnesses.needed(witnesses().size());
        return answers >= (waitedMicros() < ALL_MICROS ? witnesses().size() : most) || hasWaitedOnOneNode();
    }

    private List<Integer> silentWitnesses(long forMicros) {
        return witnesses().stream()
                .filter(witness -> answered.getOrDefault(witness, Long.MIN_VALUE) < node.now() - forMicros)
                .toList();
    }

    private List<Integer> witnesses() {
        return present(horizon.witnesses().of(node.group()));
    }

    /** A group that is being removed stops before the others hear of that, and only the group that agreed it can tell them. */
    private List<Integer> present(List<Integer> groups) {
        Topology agreed = log.agreedAfter(node.topology());
        return groups.stream().filter(agreed::hasGroup).toList();
    }

    private static String names(List<Integer> groups) {
        return groups.stream().map(Topology::groupName).collect(Collectors.joining(", "));
    }
}
