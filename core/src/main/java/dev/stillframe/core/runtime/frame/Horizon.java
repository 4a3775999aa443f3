package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.cluster.Witnesses;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What a node knows of the present: every group's seal, and how long ago its own group was sure of its leader. */
public final class Horizon {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long IN_TOUCH_MICROS = 300_000;
    private static final long IDLE_STEP_MICROS = 130_000;
    private static final long EAGER_MICROS = 2_000_000;

    /** In a larger cluster, a crowd's leaders reach the timekeepers through their hubs. */
    private static final int MOST_DIRECT_SECTIONS = 2;

    final Leaders leaders;
    final SealTable table;
    final Eras eras = new Eras();
    final Briefs briefs;
    Anchors anchors = Anchors.after(Long.MIN_VALUE);

    /** The stable frame, which says which anchors are worth keeping. */
    long stable;

    private final Register register;
    private final Node node;
    private long contactAt = NEVER;
    private long stepMicros;
    private long eagerUntil = NEVER;
    private Sections sections;
    private Witnesses witnesses;

    // While it leads.
    private long roundAt;
    private long echoRoundAt;
    private long followedAt = NEVER;
    private int hub = Topology.NO_NODE;
    private boolean listenedTo;

    public Horizon(Node node, Leaders leaders) {
        this.node = node;
        this.leaders = leaders;
        this.table = new SealTable(node, leaders, eras);
        this.register = new Register(node, eras);
        this.sections = new Sections(node.topology());
        this.witnesses = new Witnesses(node.topology(), Map.of());
        this.briefs = new Briefs(node, this);
    }

    Sections sections() {
        if (sections.epoch != node.topology().epoch()) {
            sections = new Sections(node.topology());
        }
        return sections;
    }

    /** Before version 7, all nodes choose them without regard to hosts. */
    public Witnesses witnesses() {
        Directory directory = node.host().directory();
        Map<Integer, Place> places =
                directory == null || directory.version() < Version.SEVEN ? Map.of() : directory.places();
        if (!witnesses.isFor(node.topology(), places)) {
            witnesses = new Witnesses(node.topology(), places);
        }
        return witnesses;
    }

    public Register register() {
        return register;
    }

    /**
     * Takes in another node's {@link Bulletin}. Returns false if its leader has no use for that before its next block: no sealed block waits
     * to be stored, no leader or era is new, and nobody gets the news from here.
     */
    public boolean merge(int from, Decoder bulletin) {
        boolean awaited = hub == Topology.NO_NODE || hub == node.self() || listenedTo || awaitsStore();
        long era = eras.inUse().id();
        long known = leaders.version();
        if (!table.merge(bulletin)) {
            briefs.askForAll(from);
        }
        return awaited || era != eras.inUse().id() || known != leaders.version();
    }

    /** Takes a timekeeper's answer, and returns the same. */
    public boolean take(int from, Raised raised) {
        boolean awaited = hub == Topology.NO_NODE || awaitsStore();
        long stored = eras.stored();
        register.receive(from, raised);
        return awaited || (hub == node.self() && eras.stored() > stored);
    }

    private boolean awaitsStore() {
        return eras.stored() < table.sealed(node.group());
    }

    /** Passes a request on to this replica's leader, with whatever came along with it. */
    public void forward(Ask ask, int leader) {
        briefs.tell(leader);
        node.send(leader, ask);
    }

    /** Sends a peer all that this node knows of the groups' seals and leaders. */
    public void tell(int peer) {
        node.send(peer, table.whole());
    }

    /** For a follower, which tells no other group. Its leader passes on what may be the only sign of a group's loss. */
    public void tellFormerSeals(int leader) {
        if (table.former.hasUntold()) {
            node.send(leader, table.rowsOf(List.of()));
        }
    }

    /** Hears that at the monotonic time {@code atMicros}, this node's group had sealed nothing after a stamp. */
    public void anchor(long sealed, long atMicros) {
        table.seal(node.group(), sealed);
        anchors = anchors.withGroup(node.group(), sealed, atMicros, stable);
    }

    /** Hears that a majority followed the leader until about this monotonic time. No promise rests on it. */
    public void contact(long atMicros) {
        if (atMicros > contactAt) {
            stepMicros = Math.min(atMicros - contactAt, IDLE_STEP_MICROS);
            contactAt = atMicros;
        }
    }

    /** False once another node is likely to serve a client better. Contact is rarer in an idle group, which has longer. */
    public boolean isInTouch() {
        return node.now() <= inTouchUntil();
    }

    /** Whether that contact is older than it should be. In a crowd, a follower that others read from hears of every block. */
    public boolean isContactLate() {
        return (isEager() && isCrowded()) ? node.now() - contactAt > IDLE_STEP_MICROS : !isInTouch();
    }

    /** Has every group behave as in a crowd for a while. The news rides on the seals. */
    public void announce(Crowd crowd, long forMicros) {
        table.crowd(node.clock().now() + forMicros + crowd.leastMicrosLeft());
    }

    /** As {@link #crowd}, but none while that only lingers. */
    public Crowd announcedCrowd() {
        return node.clock().now() < table.crowdedUntil() ? crowd() : Crowd.NONE;
    }

    public Crowd crowd() {
        if (table.crowdedUntil() == 0) {
            return Crowd.NONE;
        }
        return Crowd.withMicrosLeft(table.crowdedUntil() - node.clock().now());
    }

    /** Whether a group's last seal is well behind another's. One that has a majority seals even when it is idle. */
    public boolean isLagging(int group) {
        return table.isLagging(group);
    }

    /** Whether its rounds take so long that a new leader's entry into the era would leave readers without a recent frame. */
    public boolean hasSlowRounds() {
        return register.tripMicros() > SealTable.LAG_MICROS;
    }

    /** The latest seal of this replica's group that it has heard from anywhere. */
    public long ownSeal() {
        return table.sealed(node.group());
    }

    /** The latest of those that came with a name. */
    public NamedSeal ownNamedSeal() {
        return table.named(node.group());
    }

    /** A group's last block that is known to have changed its state. */
    public NamedSeal namedSeal(int group) {
        return table.named(group);
    }

    /** Takes such a block, which must be certified. */
    public void sealed(int group, NamedSeal seal) {
        table.name(group, seal);
    }

    /** Takes a seal of this replica's group that a witness or a reader remembers. One with no name takes no other's place. */
    public void toldOfOwn(NamedSeal seal) {
        if (seal.isNamed()) {
            table.name(node.group(), seal);
        } else if (seal.stamp() > 0) {
            table.seal(node.group(), seal.stamp());
            table.former.note(node.group(), seal);
        }
    }

    /** Tells a listener the {@link FormerSeals} of this replica's group. */
    public void onFormerSeal(Consumer<NamedSeal> listener) {
        table.former.listen(listener);
    }

    public boolean isCrowded() {
        return crowd() != Crowd.NONE;
    }

    /** Whether this replica's blocks go through their rounds together with those of its node's other groups. */
    public boolean isInLockStep() {
        return isCrowded() && node.topology().isHeld(node.self());
    }

    /** The same, and there are such groups. */
    public boolean sharesRounds() {
        Topology topology = node.topology();
        return isInLockStep() && topology.heldBy(topology.holderOf(node.self())).size() > 1;
    }

    /** Blocks are cut at the multiples of this on the cluster clock, so that all groups seal each stamp together. */
    public long blockIntervalMicros() {
        long crowded = node.limits().micros(Limit.CROWDED_BLOCK_INTERVAL_MS);
        return Math.max(
                node.settings().blockIntervalMicros(),
                switch (crowd()) {
                    case NONE, THIN -> 0;
                    case BUSY -> crowded * 3 / 8;
                    case MEDIUM -> crowded / 2;
                    case DENSE -> crowded;
                    case JAMMED -> 2 * crowded;
                });
    }

    /** Notes that others read from this replica, so that it wants each certificate at once for a while. */
    public void beEager() {
        eagerUntil = node.now() + EAGER_MICROS;
    }

    public boolean isEager() {
        return node.now() < eagerUntil;
    }

    /** The time that a leader's pulse carries now. */
    public long pulseAt() {
        return Math.max(node.now(), roundAt);
    }

    /** Eager followers should have had a pulse of this time. Idle seals count too, since a read may take their frame. */
    public long certificateRoundAt() {
        return roundAt;
    }

    /** A majority should echo a pulse of this time at once. */
    public long echoRoundAt() {
        return echoRoundAt;
    }

    /** Hears that a majority, this leader included, has echoed pulses of this time. */
    public void followed(long pulseAt) {
        followedAt = Math.max(followedAt, pulseAt);
    }

    public void stopLeading() {
        lead(Topology.NO_NODE, false);
        eras.lead(false);
    }

    /** Returns a time that no pulse so far has had, and that every later one will have reached. */
    public long beginRound(boolean echo) {
        roundAt = pulseAt() + 1;
        echoRoundAt = echo ? roundAt : echoRoundAt;
        return roundAt;
    }

    /** Whether a majority has followed this leader since a round began. */
    public boolean isConfirmed(long pulseAt) {
        return followedAt >= pulseAt || node.settings().isSoleVoter();
    }

    long inTouchUntil() {
        return contactAt + IN_TOUCH_MICROS + stepMicros;
    }

    void lead(int ownHub, boolean hasListeners) {
        hub = ownHub;
        listenedTo = hasListeners;

        // Without sharing, each timekeeper would hear from every leader at every tick.
        Topology topology = node.topology();
        boolean throughHub = !topology.isHeld(node.self()) && sections().count() > MOST_DIRECT_SECTIONS && isCrowded();
        register.shareThrough(throughHub ? ownHub : topology.holderOf(node.self()));
    }

    /** The hub that this node reports to, if it leads. */
    int hub() {
        return hub;
    }

    boolean isListenedTo() {
        return listenedTo;
    }

    /** Sends a request with no table to a group's leader. */
    void askAgain(int group, Ask ask) {
        node.send(leaders.node(group), ask);
    }

    /** Sends a request and this node's table to a group's leader and, in case that has changed, to any of its replicas. */
    void ask(int group, Ask ask, boolean doubtingLeader) {
        int leader = leaders.node(group);
        forward(ask, leader);
        if (doubtingLeader) {
            int other = node.topology()
                    .node(group, node.host().random().nextInt(node.topology().voting()));
            if (other != leader && other != node.self()) {
                forward(ask, other);
            }
        }
    }
}
