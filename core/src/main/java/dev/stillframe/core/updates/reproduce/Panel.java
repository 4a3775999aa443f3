package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side, for one term: whom it asks to reproduce each block, and what their findings come to. It usually asks one
 * follower, always the same, so that the others need run no code. A few blocks a second go to all, so that a replica which
 * computes differently is found out. During a change of release, each block also gets a {@link SecondOpinion},
 * if need be after it has been logged.
 */
public final class Panel {
    /** The most blocks that may await their findings. */
    public static final int MOST_UNDECIDED = 16;

    private static final long LEAST_PATIENCE_MICROS = 20_000;
    private static final long ASK_AGAIN_MICROS = 50_000;

    /**
     * A slower finding counts as this slow, or as twice the usual. It may have waited for a lost message, which more patience would only
     * prolong. But if all are slow in a crowd, the machines are busy, and to ask more followers would make them busier.
     */
    private static final long SLOW_MICROS = 50_000;

    private static final long SLOWEST_USUAL_MICROS = 300_000;

    /** How long a dispute waits for a third replica. Meanwhile the group seals nothing. */
    private static final long DISPUTE_MICROS = 400_000;

    private static final int SAMPLE_BURST = 4;

    /** A crowd's blocks are fuller, so its samples are this many times rarer. Each goes to one follower in turn, and to the one that must be warm after a failover. */
    private static final int CROWD_FACTOR = 4;

    /** How often a held leader tries the followers that come before its usual one in line. */
    private static final long TRIAL_MICROS = 1_000_000;

    /** What is to become of a block. */
    public sealed interface Decision {}

    public record Reproduced() implements Decision {}

    /** Two followers agree with each other, and not with this leader. */
    public record Outvoted() implements Decision {}

    /** No replica can vouch for it. {@code update} is the index of the one to blame, if it is below their number. */
    public record Unsettled(int update, Cause cause) implements Decision {}

    public enum Cause {
        STALLED,
        ALL_DIFFER,
        NO_THIRD_REPLICA,
        RELEASES_DIFFER
    }

    /** One block's findings. */
    private static final class Hearing {
        final Proposal proposal;
        final long openedAt;
        final Map<Integer, Finding> against = new TreeMap<>();
        final Map<Integer, Long> sentAt = new TreeMap<>();
        long askAgainAt;
        int rounds;
        long disputedAt;
        boolean reproduced;
        long reproducedAt;
        boolean hasSecondOpinion;

        Hearing(Proposal proposal, long openedAt) {
            this.proposal = proposal;
            this.openedAt = openedAt;
        }
    }

    private final Node node;
    private final IntUnaryOperator line;
    private final SecondOpinion secondOpinion;
    private final SkippedBlocks skipped;
    private final Objection objection;
    private final ArrayDeque<Hearing> open = new ArrayDeque<>();

    /** The follower that is asked for every block. At first it is the next in line to lead, which keeps that one warm. */
    private int usual;

    private long usualMicros;
    private long samplesSpentUntil;
    private int lastSampled;
    private long trialAt;
    private byte[] trialDigest = {};

    /**
     * @param line gives the voter that is next in line to lead, and after the last the first
     * @param otherRelease the voters that run another release and keep up with the log, a bit for each
     */
    public Panel(Node node, IntUnaryOperator line, IntSupplier otherRelease, Objection objection) {
        this.node = node;
        this.line = line;
        this.secondOpinion = new SecondOpinion(node, otherRelease);
        this.skipped = new SkippedBlocks(node);
        this.objection = objection;
        this.usual = after(node.settings().replica());
    }

    /** The next voter in line that is not spared, if there is one. It would reproduce the blocks of this one. */
    private int after(int leader) {
        return behind(leader)
                .filter(replica -> replica != leader && !isSpared(replica))
                .findFirst()
                .orElse(line.applyAsInt(leader));
    }

    /** All voters, in line from the next. */
    private IntStream behind(int replica) {
        return IntStream.iterate(line.applyAsInt(replica), line)
                .limit(node.topology().voting());
    }

    /** Blocks are given in order, and decided in order. */
    public void ask(Proposal proposal, boolean crowded) {
        var hearing = new Hearing(proposal, node.now());
        usualMicros = crowded ? usualMicros : Math.min(usualMicros, SLOW_MICROS);
        hearing.askAgainAt = node.now() + patienceMicros(proposal);
        open.add(hearing);
        // Whoever is asked needs the blocks before, so a sample waits until those are in the log.
        int sampled =
                open.size() > 1 || !takeSample(crowded) ? 0 : crowded ? 1 << after(usual) | 1 << nextToSample() : -1;
        sampled |= beginTrial(proposal);
        sampled |= secondOpinion.first(usual);
        for (int replica = 0; replica < node.topology().voting(); replica++) {
            if (replica == usual
                    || (sampled & 1 << replica) != 0
                    || node.limits().get(Limit.REPRODUCE_ALL_MS) == 0) {
                send(replica, hearing);
            }
        }
    }

    /**
     * Returns whom to ask on trial, a bit for each. The groups of a shared node all come back to the first follower in line that
     * is quick, so that one bundle carries all their blocks, and one node's JVM compiles their code.
     */
    private int beginTrial(Proposal proposal) {
        if (open.size() > 1
                || node.now() - trialAt < TRIAL_MICROS
                || !node.topology().isHeld(node.self())) {
            return 0;
        }
        trialAt = node.now();
        trialDigest = proposal.digest();
        return IntStream.range(0, node.topology().voting())
                .filter(this::comesBeforeUsual)
                .map(replica -> 1 << replica)
                .sum();
    }

    private boolean comesBeforeUsual(int replica) {
        return !isSpared(replica)
                && behind(node.settings().replica())
                        .takeWhile(
                                each -> each != usual && each != node.settings().replica())
                        .anyMatch(each -> each == replica);
    }

    public void receive(int replica, Finding finding) {
        if (finding.kind() == Finding.Kind.SAME
                && node.now() - trialAt < LEAST_PATIENCE_MICROS
                && Arrays.equals(finding.digest(), trialDigest)
                && comesBeforeUsual(replica)) {
            usual = replica;
        }
        boolean isSecond = secondOpinion.hear(replica, finding, false) || finding.kind() == Finding.Kind.OTHER_RELEASE;
        Proposal logged = isSecond ? skipped.take(finding.digest()) : null;
        if (logged != null) {
            objection.hear(logged, finding);
        }
        for (Hearing hearing : open) {
            if (Arrays.equals(hearing.proposal.digest(), finding.digest())) {
                objection.hear(hearing.proposal, finding);
                hearing.hasSecondOpinion |= secondOpinion.hear(replica, finding, true);
                if (!hearing.reproduced || finding.kind() == Finding.Kind.OTHER_RELEASE) {
                    record(hearing, replica, finding);
                }
            }
        }
    }

    /** Decides the oldest block and forgets it, or returns null if it is too early. */
    public @Nullable Decision decide() {
        Hearing hearing = open.element();
        Decision decision = decisionOf(hearing);
        if (decision != null) {
            open.remove();
            if (decision instanceof Reproduced
                    && !hearing.hasSecondOpinion
                    && objection.isOnTrial()
                    && hearing.proposal.firstThatRan() >= 0) {
                skipped.add(hearing.proposal);
            }
        } else if (node.timers().isDue(hearing.askAgainAt)) {
            askMore(hearing);
        }
        return decision;
    }

    /** Has the other release run the blocks that did not wait for it, once it is prompt again. */
    public void askAboutSkipped() {
        if (!skipped.isEmpty()) {
            skipped.turn(secondOpinion.isExcused() ? 0 : secondOpinion.first(usual));
        }
    }

    /** The followers whose findings it waits for, a bit for each. */
    public int reproducers() {
        return (open.isEmpty() ? 1 << usual : panelOf(open.element())) | secondOpinion.first(usual);
    }

    /** Forgets every block. */
    public void clear() {
        open.clear();
    }

    private void record(Hearing hearing, int replica, Finding finding) {
        if (finding.kind() == Finding.Kind.SAME) {
            hearing.reproduced = true;
            hearing.reproducedAt = node.now();
            boolean slowAsUsual = replica == usual && usualMicros > SLOW_MICROS;
            usual = hearing.rounds > 0 || (isSpared(usual) && !isSpared(replica)) ? replica : usual;
            long mostMicros = Math.clamp(2 * usualMicros, SLOW_MICROS, SLOWEST_USUAL_MICROS);
            usualMicros += (Math.min(node.now() - hearing.openedAt, mostMicros) - usualMicros) / 8;
            // A follower that works through a queue is not silent, and every other would have the same queue.
            for (Hearing later : open) {
                if ((slowAsUsual || (hearing.rounds == 0 && later.rounds == 0)) && later.against.isEmpty()) {
                    later.askAgainAt = node.now() + patienceMicros(later.proposal);
                }
            }
        } else if (hearing.against.putIfAbsent(replica, finding) == null && hearing.against.size() == 1) {
            node.counters().increment(Counter.DISPUTES);
            hearing.disputedAt = node.now();
            hearing.askAgainAt = node.now();
        }
    }

    private @Nullable Decision decisionOf(Hearing hearing) {
        // No count of replicas can say which release is right.
        for (Finding finding : hearing.against.values()) {
            // A difference in the digest alone may come of any update that ran.
            if (finding.kind() == Finding.Kind.OTHER_RELEASE
                    && (finding.update() < hearing.proposal.checks().length || hearing.proposal.firstThatRan() >= 0)) {
                return new Unsettled(finding.update(), Cause.RELEASES_DIFFER);
            }
        }
        if (hearing.reproduced
                && !hearing.hasSecondOpinion
                && secondOpinion.isAwaited(hearing.proposal.digest(), hearing.reproducedAt)) {
            return null;
        }
        if (hearing.reproduced || node.topology().voting() == 1) {
            return new Reproduced();
        }
        if (hearing.against.isEmpty()) {
            return null;
        }
        Set<List<Long>> outcomes = new HashSet<>();
        int first = Integer.MAX_VALUE;
        for (Finding finding : hearing.against.values()) {
            if (finding.kind() == Finding.Kind.STALLED) {
                return new Unsettled(finding.update(), Cause.STALLED);
            }
            if (finding.kind() == Finding.Kind.DIFFERENT
                    && !outcomes.add(List.of((long) finding.update(), finding.own()))) {
                return new Outvoted();
            }
            first = Math.min(first, finding.update());
        }
        boolean allHeard = hearing.against.size() >= node.topology().voting() - 1;
        return allHeard || node.timers().isDue(hearing.disputedAt + DISPUTE_MICROS)
                ? new Unsettled(first, outcomes.size() > 1 ? Cause.ALL_DIFFER : Cause.NO_THIRD_REPLICA)
                : null;
    }

    /**
     * The followers that a block goes to, a bit for each. A dispute needs them all. A block that is only late goes to one more in
     * each round, since the others' code is cold, and they are most often late for the same reason.
     */
    private int panelOf(Hearing hearing) {
        if (!hearing.against.isEmpty()) {
            return -1;
        }
        if (hearing.rounds == 0) {
            return 1 << usual;
        }
        if (hearing.reproduced) {
            return secondOpinion.all();
        }
        return behind(usual)
                .boxed()
                .filter(replica ->
                        replica != usual && replica != node.settings().replica())
                .sorted(Comparator.comparing(this::isSpared))
                .limit(hearing.rounds)
                .reduce(1 << usual, (panel, replica) -> panel | 1 << replica);
    }

    /** Sends the later blocks too, or each would wait out its own patience in turn. */
    private void askMore(Hearing oldest) {
        long waitMicros = (Math.max(ASK_AGAIN_MICROS, usualMicros) + transitMicros(oldest.proposal))
                << Math.min(oldest.rounds, 2);
        open.forEach(hearing -> hearing.rounds++);
        int panel = panelOf(oldest);
        for (Hearing hearing : open) {
            hearing.askAgainAt = node.now() + waitMicros;
            for (int replica = 0; replica < node.topology().voting(); replica++) {
                if ((panel & 1 << replica) != 0 && !hearing.against.containsKey(replica)) {
                    send(replica, hearing);
                }
            }
        }
        node.timers().wakeAt(oldest.askAgainAt);
    }

    private void send(int replica, Hearing hearing) {
        Long sentAt = hearing.sentAt.get(replica);
        int bytes = hearing.proposal.commands().length;
        if (replica != node.settings().replica()
                && (sentAt == null || node.outbox().routes().mayRepeat(node.sibling(replica), bytes, sentAt))) {
            hearing.sentAt.put(replica, node.now());
            node.send(node.sibling(replica), hearing.proposal);
        }
    }

    /** A reader's cores are for reads, and every reply in the cluster would wait for them. So it would for slow links. */
    private boolean isSpared(int replica) {
        return node.topology().isOnReader(node.sibling(replica))
                || node.health().isDoubted(node.sibling(replica));
    }

    private long patienceMicros(Proposal proposal) {
        return Math.max(LEAST_PATIENCE_MICROS, 3 * usualMicros) + transitMicros(proposal);
    }

    private static long transitMicros(Proposal proposal) {
        return proposal.commands().length / 8;
    }

    /** Takes the followers in turn, leaving out the usual one if there are others. */
    private int nextToSample() {
        int voting = node.topology().voting();
        for (int step = 0; step < voting; step++) {
            lastSampled = (lastSampled + 1) % voting;
            if (lastSampled != usual && lastSampled != node.settings().replica()) {
                break;
            }
        }
        return lastSampled;
    }

    private boolean takeSample(boolean crowded) {
        long costMicros = node.limits().micros(Limit.REPRODUCE_ALL_MS);
        if (samplesSpentUntil > node.now() + (SAMPLE_BURST - 1) * costMicros) {
            return false;
        }
        samplesSpentUntil = Math.max(samplesSpentUntil, node.now()) + (crowded ? CROWD_FACTOR : 1) * costMicros;
        return true;
    }
}
