package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.log.Entries;
import dev.stillframe.core.group.log.Log;
import dev.stillframe.core.runtime.host.Host;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica knows of itself, whatever its role. */
final class RaftMember {
    static final int NOBODY = -1;
    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
    private static final int KEPT_BUFFER_BYTES = 64 << 10;

    final int self;

    final Log log;
    final Entries entries;
    final Budget budget;
    final Raft.Events events;
    final Joins joins;
    final Batons batons;
    final SlowLeaderTimeout forbearance;

    private final Settings settings;
    private final Host host;
    private final Lateness ownLateness = new Lateness();
    private final Lateness peersLateness = new Lateness();
    private Encoder out = new Encoder();
    private Succession succession;

    long commitIndex;

    /** Whether entries are expected to follow one another closely. */
    boolean busy;

    /** Whether a return of the lead to its usual replica would cost too much now. */
    boolean keepsLead;

    /** The replica that comes first in line in place of the preferred one, if any. */
    int head = NOBODY;

    private boolean abstaining;

    /** Whether it ignores its leader's entries, for want of memory. */
    boolean full;

    /** Whether some call to its disk is long overdue, though its log may still be written. */
    boolean hung;

    private long nonce;
    private boolean resumed;
    private boolean joined;

    private long nowMicros;
    private long hostMicros;
    private long turnDueHostMicros = Long.MAX_VALUE;
    private long writeStartedMicros;
    private long reluctantUntilMicros;

    RaftMember(Settings settings, Host host, Log log, Budget budget, Raft.Events events) {
        this.settings = settings;
        this.host = host;
        this.self = settings.replica();

        this.log = log;
        this.entries = log.entries();
        this.budget = budget;
        this.events = events;
        this.joins = new Joins(self);
        this.forbearance = new SlowLeaderTimeout(isHeld());
        this.succession = new Succession(settings.topology(), settings.group(), head);
        this.nonce = drawNonce();
        this.hostMicros = host.monotonicMicros();
        this.batons = new Batons(this);
    }

    /** Some may have no vote yet, or none any more. Those only follow. */
    int replicas() {
        return settings.topology().replicas();
    }

    /** The replicas below this number make up quorums. */
    int voting() {
        return settings.topology().voting();
    }

    /** The first replica with no vote, which is the last to have lost one, or {@link #NOBODY}. */
    int firstWithoutVote() {
        return replicas() > voting() ? voting() : NOBODY;
    }

    /** Whether it may lead without a vote, or while it abstains, for as long as it takes to pass on entries that only it holds. */
    boolean mayStandIn() {
        return abstaining ? self < voting() : self == firstWithoutVote();
    }

    long epoch() {
        return settings.topology().epoch();
    }

    int preferred() {
        return succession().first();
    }

    int after(int replica) {
        return succession().after(replica);
    }

    boolean isReader(int replica) {
        return succession().isReader(replica);
    }

    int rank(int replica) {
        return succession().rank(replica);
    }

    @SuppressWarnings("ReferenceEquality") // The settings keep one object for each topology.
    private Succession succession() {
        if (succession.topology != settings.topology() || succession.head != head) {
            succession = new Succession(settings.topology(), settings.group(), head);
        }
        return succession;
    }

    void abstain(boolean on) {
        abstaining = on;
    }

    boolean isAbstaining() {
        return abstaining || self >= voting();
    }

    /** Advances {@link #nowMicros}. */
    void readClock() {
        long before = hostMicros;
        hostMicros = host.monotonicMicros();
        nowMicros += Math.min(hostMicros - before, Timing.MAX_GAP_MICROS);
        if (hostMicros > turnDueHostMicros) {
            ownLateness.note(Math.min(hostMicros - turnDueHostMicros, fullGraceMicros()), nowMicros);
            turnDueHostMicros = Long.MAX_VALUE;
        }
    }

    void expectTurnIn(long micros) {
        turnDueHostMicros = hostMicros + micros;
    }

    /** How late the leader's next append may be. */
    long graceMicros() {
        return graceAfter(Math.min(ownLateness.micros(nowMicros), Timing.PRESUMED_STALL_MICROS));
    }

    /** No delay counts for more than this, so one long pause raises it only threefold. */
    private long fullGraceMicros() {
        return graceAfter(ownLateness.micros(nowMicros));
    }

    private long graceAfter(long ownLateMicros) {
        long lateMicros = Math.max(ownLateMicros, peersLateness.micros(nowMicros));
        return Math.min(Timing.LEAST_GRACE_MICROS + 2 * lateMicros, Timing.MOST_GRACE_MICROS);
    }

    /** What is added to each timeout while the machines are starved. It is zero otherwise. */
    long allowanceMicros() {
        return Math.max(0, fullGraceMicros() - Timing.CALM_GRACE_MICROS);
    }

    /** What is added to the short waits of an election. It is bounded, since the leader may really be dead. */
    long shortAllowanceMicros() {
        return Math.min(allowanceMicros() / 4, Timing.CAMPAIGN_MICROS);
    }

    /** How long the passing of a baton is waited for. */
    long batonMicros() {
        return Timing.BATON_MICROS + allowanceMicros();
    }

    /** Whether its own turns have been very late in the last few seconds. */
    private boolean isStarved() {
        return ownLateness.micros(nowMicros) > Lateness.USUAL_MICROS;
    }

    void notePeerWasLate(long micros) {
        peersLateness.note(micros, nowMicros);
    }

    /** The lateness was one ill leader's, and must not slow down the election that replaces it. */
    void forgetPeersLateness() {
        peersLateness.forget();
    }

    boolean isIll(int replica) {
        return events.isIll(replica);
    }

    boolean isDoubted(int replica) {
        return events.isDoubted(replica);
    }

    /** The time for which this replica has been awake. A pause of its own is no evidence that others are silent. */
    long nowMicros() {
        return nowMicros;
    }

    /** The host's clock, for times that others compare with their own. */
    long monotonicMicros() {
        return hostMicros;
    }

    long term() {
        return log.vote().term();
    }

    long nonce() {
        return nonce;
    }

    Standing standing() {
        if (joined) {
            return Standing.JOINED;
        }
        if (resumed) {
            return Standing.RESUMED;
        }
        return log.vote().blank() ? Standing.BLANK : Standing.RETURNED;
    }

    void join() {
        if (!resumed) {
            joins.join();
        }
        joined = true;
        log.setVote(log.vote().withBlank(false));
    }

    /** Goes on as the process that had joined there, unless that has a successor. */
    void resume(LogPosition position) {
        Invariant.check(
                standing() == Standing.RETURNED, "only a process whose disk looks whole resumes, and only once");
        if (!joins.hasSuccessor(self, position)) {
            resumed = true;
            joins.resume(position);
        }
    }

    /** Takes back every acknowledgement, as a start on a damaged disk would. */
    void becomeBlank() {
        startOver();
        log.setVote(log.vote().withBlank(true));
    }

    /** Comes ahead of what could make a peer's old disk count, or refill it. */
    void tellHeldByAll(int replica) {
        if (log.heldByAll() > 0 && events.judgesOwnDisks()) {
            send(replica, new Message.HeldByAll(term(), log.heldByAll(), entries.lastTerm()), false);
        }
    }

    void receive(Message.HeldByAll held) {
        if (held.lastTerm() < entries.lastTerm()) {
            return;
        }
        if (standing() == Standing.RETURNED && entries.lastIndex() < held.index()) {
            LOG.warn("The disk of {} is an old copy. It is blank until it has joined.", name(self));
            becomeBlank();
        }
        log.noteHeldByAll(Math.min(held.index(), commitIndex));
    }

    /** Counts as having just been started. */
    void startOver() {
        resumed = false;
        joined = false;
        nonce = drawNonce();
    }

    boolean hasSuccessor() {
        return standing().remembers() && joins.hasSuccessor(self, joins.own());
    }

    /** As the leader: a replica's process will have joined once this index is committed. One that has resumed succeeds nobody. */
    void expectJoin(int replica, Standing standing, long index) {
        if (!standing.remembers()) {
            joins.note(replica, new LogPosition(index, term()));
        }
    }

    /** Positive if a log that ends so is more up to date than this replica's, and zero if it is the same. */
    int compareLog(long lastIndex, long lastTerm) {
        return lastTerm != entries.lastTerm()
                ? Long.compare(lastTerm, entries.lastTerm())
                : Long.compare(lastIndex, entries.lastIndex());
    }

    void flush(Runnable written) {
        if (hung || isDiskStalled()) {
            becomeReluctant(Timing.RELUCTANCE_MICROS);
        }
        if (!log.isWriting()) {
            writeStartedMicros = nowMicros;
            log.flush(settings.isSoleVoter(), written);
        }
    }

    /** Whether it shares its node with other groups' replicas. */
    boolean isHeld() {
        return settings.topology().isHeld(settings.self());
    }

    /** Its place among the replicas of its node, from zero. */
    int placeOnNode() {
        Topology topology = settings.topology();
        return Math.max(0, topology.heldBy(topology.holderOf(settings.self())).indexOf(settings.self()));
    }

    boolean isDiskStalled() {
        return log.isWriting() && nowMicros - writeStartedMicros > Timing.SLOW_WRITE_MICROS;
    }

    void becomeReluctant(long micros) {
        reluctantUntilMicros = Math.max(reluctantUntilMicros, nowMicros + micros);
    }

    Message.Receipt receipt(long round) {
        return new Message.Receipt(nonce, round, standing(), readiness());
    }

    private Readiness readiness() {
        if (isAbstaining() || !joined || hung || isDiskStalled()) {
            return Readiness.UNAVAILABLE;
        }
        // The leader's verdicts may differ, and a replica that doubts itself would only hand the lead back.
        boolean reluctant = nowMicros < reluctantUntilMicros || isStarved() || isDoubted(self);
        return reluctant ? Readiness.RELUCTANT : Readiness.WILLING;
    }

    void send(int replica, Message message) {
        send(replica, message, !(message instanceof Message.Ack));
    }

    void sendToVoters(Message message) {
        for (int replica = 0; replica < voting(); replica++) {
            if (replica != self) {
                send(replica, message);
            }
        }
    }

    void send(int replica, Message message, boolean withJoins) {
        Invariant.check(
                !batons.isDeparting() || message instanceof BatonMessage,
                "a replica promises nothing that its baton does not name");
        Message sent = new Message.FromProcess(
                standing().remembers() ? joins.own() : null, withJoins ? joins.list(replicas()) : List.of(), message);
        sent.write(out.truncate(0));
        events.send(replica, out);
        if (out.size() > KEPT_BUFFER_BYTES) {
            out = new Encoder();
        }
    }

    /** Never zero, which stands for none. */
    long drawNonce() {
        return host.random().nextLong() | 1;
    }

    long randomMicros(long bound) {
        return host.random().nextLong(bound);
    }

    String name(int replica) {
        return settings.topology().nodeName(settings.topology().node(settings.group(), replica));
    }

    String names(IntPredicate chosen) {
        return names(voting(), chosen);
    }

    String names(int below, IntPredicate chosen) {
        return IntStream.range(0, below).filter(chosen).mapToObj(this::name).collect(Collectors.joining(", "));
    }
}
