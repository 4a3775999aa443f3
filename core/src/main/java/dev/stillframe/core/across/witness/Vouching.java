package dev.stillframe.core.across.witness;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Witnesses;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the {@linkplain dev.stillframe.core.across.witness rule}: it asks its group's witnesses, and answers for its
 * group. A candidate that all voters back answers as a leader does, so groups that restart together vouch for each other. Each new
 * leader asks too, until all have answered, in case its group went on without the only witness of a loss.
 */
public final class Vouching {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long ASK_AGAIN_MICROS = 50_000;

    /** After a long wait it asks less often. */
    private static final long LONGEST_PAUSE_MICROS = 500_000;

    /** An older answer may be from before the group last ran. */
    private static final long ANSWER_LIFE_MICROS = 5_000_000;

    /** How long it waits for all its witnesses, before most will do. The slowest may be the one that knows. */
    private static final long ALL_MICROS = 2_000_000;

    /** A cluster of one node starts all its groups together, so a witness that is silent for this long is out of order. */
    private static final long ONE_NODE_MICROS = 5_000_000;

    /** What a replica's whole log comes to, though it may not be applied yet. */
    public interface Log {
        long lastStamp();

        /** False while the state that the log goes on from is being replaced. */
        boolean hasState();

        /** Whether its group is being added, and has never held a shard. The other groups may not know of it yet. */
        boolean isOfNewGroup();

        /** The cluster once the change that its group has agreed is in effect. */
        Topology agreedAfter(Topology now);

        /** For a row that no read uses. */
        byte @Nullable [] lastValue(byte[] key);
    }

    /** Answers count only in the phase in which they were asked for. */
    private enum Phase {
        SILENT,
        CANDIDATE,
        LEADER
    }

    private final Node node;
    private final Raft raft;
    private final Horizon horizon;
    private final Leaders leaders;
    private final Log log;

    /** Added to the time of a question, so that an answer to an earlier run of this replica matches none. */
    private final long nonce;

    /** When the question was asked that each witness last answered. */
    private final Map<Integer, Long> answered = new HashMap<>();

    private Phase phase = Phase.SILENT;
    private long phaseSince;
    private long askAt;
    private int rounds;

    public Vouching(Node node, Raft raft, Horizon horizon, Leaders leaders, Log log, long nonce) {
        this.node = node;
        this.raft = raft;
        this.horizon = horizon;
        this.leaders = leaders;
        this.log = log;
        this.nonce = nonce;
    }

    public boolean isVouchedFor() {
        return hasEnoughAnswers() && !knowsLaterBlock();
    }

    /** Whether only its witnesses' silence keeps it from leading. */
    public boolean isWaiting() {
        return raft.needsWitnesses() && !raft.lacksDisks() && !knowsLaterBlock() && !hasEnoughAnswers();
    }

    /** Whether it has the best log of its group, and some node knows of a later block. */
    public boolean isRefuted() {
        return raft.needsWitnesses() && knowsLaterBlock();
    }

    /** For a replica that {@link #isWaiting}. */
    public String describe() {
        List<Integer> silent = silentWitnesses(ANSWER_LIFE_MICROS);
        int missing =
                Math.max(1, Witnesses.needed(witnesses().size()) - (witnesses().size() - silent.size()));
        return "its group has restarted, and cannot tell whether its disks are old copies. Start every replica of "
                + (missing < silent.size() ? missing + " of " : "")
                + silent.stream().map(Topology::groupName).collect(Collectors.joining(", "))
                + ", which can tell. If you are sure of the disks, go on without that with `stillframe force-election "
                + node.topology().nodeName(node.self()) + "`";
    }

    public void receive(int from, WitnessNote note) {
        int group = node.topology().groupOf(from);
        switch (note) {
            case WitnessNote.Question question -> {
                if (speaksForItsGroup() && node.topology().hasGroup(group)) {
                    node.sendToLeader(from, new WitnessNote.Answer(question.nonce(), remembered(group)));
                }
            }
            case WitnessNote.Answer answer -> {
                answer.seals().forEach(seal -> horizon.sealed(node.group(), seal));
                long askedAt = answer.nonce() - nonce;
                if (askedAt >= phaseSince && askedAt <= node.now()) {
                    answered.merge(group, askedAt, Math::max);
                }
            }
        }
    }

    /** {@code proposing} is whether it leads, and has a certified state to compare the answers with. */
    public void turn(boolean proposing) {
        if (proposing) {
            enter(Phase.LEADER);
        } else if (raft.needsWitnesses()) {
            enter(Phase.CANDIDATE);
        } else {
            // A candidate keeps its answers from its pre-vote to its vote.
            enter(raft.leader() < 0 && phase == Phase.CANDIDATE ? Phase.CANDIDATE : Phase.SILENT);
            return;
        }
        if (askAt != NEVER && node.timers().isDue(askAt)) {
            List<Integer> silent = silentWitnesses(proposing ? node.now() - phaseSince : ANSWER_LIFE_MICROS / 2);
            silent.forEach(this::ask);
            rounds++;
            long pause = Math.clamp((node.now() - phaseSince) / 50, ASK_AGAIN_MICROS, LONGEST_PAUSE_MICROS);
            askAt = proposing && silent.isEmpty() ? NEVER : node.now() + (proposing ? LONGEST_PAUSE_MICROS : pause);
            node.timers().wakeAt(askAt);
        }
    }

    private void enter(Phase next) {
        if (phase != next) {
            phase = next;
            phaseSince = node.now();
            answered.clear();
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

    private List<NamedSeal> remembered(int group) {
        List<NamedSeal> stored =
                WitnessedSeals.read(log.lastValue(WitnessedSeals.key())).getOrDefault(group, List.of());
        return Stream.concat(Stream.of(horizon.namedSeal(group)), stored.stream())
                .toList();
    }

    private boolean speaksForItsGroup() {
        return log.hasState() && (raft.isLeader() || (raft.needsWitnesses() && !raft.lacksDisks()));
    }

    private boolean knowsLaterBlock() {
        return horizon.ownSeal() > log.lastStamp();
    }

    private boolean hasEnoughAnswers() {
        int answers = witnesses().size() - silentWitnesses(ANSWER_LIFE_MICROS).size();
        long waitedMicros = phase == Phase.CANDIDATE ? node.now() - phaseSince : 0;
        int most = log.isOfNewGroup() ? 0 : Witnesses.needed(witnesses().size());
        return answers >= (waitedMicros < ALL_MICROS ? witnesses().size() : most)
                || (node.topology().processes().size() == 1 && waitedMicros > ONE_NODE_MICROS);
    }

    private List<Integer> silentWitnesses(long forMicros) {
        return witnesses().stream()
                .filter(witness -> answered.getOrDefault(witness, Long.MIN_VALUE) < node.now() - forMicros)
                .toList();
    }

    /** A group that is being removed stops before the others hear of that, and only the group that agreed it can tell them. */
    private List<Integer> witnesses() {
        Topology agreed = log.agreedAfter(node.topology());
        return Witnesses.of(node.group(), node.topology()).stream()
                .filter(agreed::hasGroup)
                .toList();
    }
}
