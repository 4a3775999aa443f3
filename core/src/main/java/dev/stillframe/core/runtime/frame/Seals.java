package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.stream.Stream;

/**
 * A leader's exchange with the other groups, for one term. Each round of blocks has two steps. First every leader tells
 * its {@link Sections hub} of its seal and hears of all the others, which releases replies. Then it has its followers
 * confirm a {@link OrderReport}, and the words go by way of the hubs to the nodes that serve reads.
 */
public final class Seals {
    /** How often a group with nothing to do seals. */
    public static final long IDLE_MICROS = 250_000;

    /** A wish is <em>lone</em> if no group has had one for this long. */
    private static final long QUIET_MICROS = 45_000;

    private static final int INTERVALS_AHEAD = 2;

    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    private final Hold hold;
    private final Drafts drafts;
    private final Audience audience;
    private final Chase chase;
    private final Pace toSection;
    private final Pace toHubs;
    private long needed;

    private boolean lone;
    private long toldWanted;
    private long toldSeal;
    private int toldHub = Topology.NO_NODE;
    private long sectionCovered;
    private long settledWish;

    /** {@code inherited} is the stamp of the term's first block. */
    public Seals(Node node, Horizon horizon, long inherited) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;
        this.hold = new Hold(node, table, inherited);
        this.drafts = new Drafts(node, horizon, hold);
        this.audience = new Audience(node, table, horizon.leaders);
        this.chase = new Chase(node, horizon);
        this.toSection = new Pace(node.timers());
        this.toHubs = new Pace(node.timers());
        // No frame before this one is safe by this leader's words.
        want(inherited);
    }

    /** Runs something once every later block may hold what has arrived by now. */
    public void admit(Runnable start) {
        start.run();
    }

    /** Hears how long it is until the next block could be cut. */
    public void prepareCut(long inMicros) {}

    /** Whether a block that is due should wait a moment. */
    public boolean holdsCut() {
        return false;
    }

    /** The stamp for a block that may hold all that has been admitted. */
    public long stampFor(long tick) {
        return tick;
    }

    public void certified(long stamp) {
        hold.turn(stamp);
    }

    public boolean release(long stamp) {
        return hold.release(stamp);
    }

    public void whenReleased(Runnable action, long stamp) {
        hold.releaseUnheld(stamp);
        action.run();
    }

    public boolean isSilent(int group) {
        return hold.isSilent(group);
    }

    public Stream<String> warnings() {
        return hold.silentGroups()
                .mapToObj(group -> "it does not hear " + Topology.groupName(group)
                        + ", so replies do not wait for it, and reads that touch both may be refused");
    }

    /** The newest stamp that a group is known to have sealed, or 0. */
    public long of(int group) {
        return table.sealed(group);
    }

    /** The stamp that this group should reach, with empty blocks if need be. */
    public long wanted() {
        return table.wanted();
    }

    /**
     * Asks every group to seal a stamp. In a crowded cluster it asks for the next few stamps as well, so that wishes ride on
     * seals and all groups cut their blocks together.
     */
    public void want(long stamp) {
        if (stamp > needed) {
            needed = stamp;
            lone |= stamp - table.wanted() > QUIET_MICROS;
            table.want(stamp + (horizon.isCrowded() ? INTERVALS_AHEAD * horizon.blockIntervalMicros() : 0));
        }
    }

    public void receive(Ask ask) {
        table.want(ask.stamp());
        if (ask.stamp() > hold.ownSeal()) {
            audience.await(ask.asker(), ask.stamp());
        }
        switch (ask.kind()) {
            case SEAL -> {
                if (ask.stamp() <= hold.ownSeal()) {
                    node.send(ask.asker(), table.whole());
                }
            }
            case LISTEN -> {
                audience.listen(ask.asker());
                drafts.take(ask);
            }
            case CONFIRM -> drafts.take(ask);
        }
    }

    /** Tells the others what is new. It follows the hold's turn, and the replies that this released. */
    public void turn() {
        Topology topology = node.topology();
        boolean worded = drafts.turn();
        List<Integer> section = Sections.around(node.group(), topology);
        int hubGroup = Sections.hubOf(section, table);
        int hub = horizon.leaders.node(hubGroup);
        if (hub != node.self()) {
            toldWanted = Math.max(toldWanted, table.othersWanted());
        }
        // A wish that has been told and is still to come will be followed by a seal, which carries the next.
        boolean wish = table.wanted() > toldWanted && toldWanted < node.clock().now();
        long covered = table.coveredByAll();
        if (lone) {
            askSection(section);
        }
        if (hub == node.self()) {
            gather(section, covered, wish || hub != toldHub);
        } else if (hold.ownSeal() > toldSeal || worded || hub != toldHub || wish) {
            node.send(hub, table.rowsOf(List.of(node.group())));
            toldSeal = hold.ownSeal();
            toldWanted = table.wanted();
        }
        toldHub = hub;
        audience.turn(hold.ownSeal(), covered);
        chase.turn(needed, hubGroup);
        horizon.lead(hub, audience.hasListeners());
    }

    /** One update in a quiet cluster need not wait for the steps to the hub and back. */
    private void askSection(List<Integer> section) {
        lone = false;
        Bulletin own = table.rowsOf(List.of(node.group()));
        for (int group : section) {
            if (group != node.group()) {
                node.send(horizon.leaders.node(group), own);
                node.send(horizon.leaders.node(group), new Ask(node.self(), Ask.Kind.SEAL, needed, 0));
            }
        }
    }

    private void gather(List<Integer> section, long covered, boolean urgent) {
        Topology topology = node.topology();
        // The last round that was wanted has no next one to carry its words. Readers listen for them.
        boolean last = covered >= table.wanted()
                && settledWish < table.wanted()
                && topology.readers().isEmpty();
        settledWish = last ? table.wanted() : settledWish;
        if (toSection.take(table.sealedByAll(), table.sealVersion(), urgent || last)) {
            toldWanted = table.wanted();
            section.stream()
                    .filter(group -> group != node.group())
                    .forEach(group -> node.send(horizon.leaders.node(group), table.whole()));
        }
        if (Sections.count(topology) > 1) {
            tellHubs(section, urgent);
        }
    }

    private void tellHubs(List<Integer> section, boolean urgent) {
        long covered = table.coveredBy(section);
        boolean worded = covered > sectionCovered && table.wanted() > sectionCovered;
        long seals = section.stream().mapToLong(table::sealed).sum();
        if (toHubs.take(table.sealedBy(section), seals, urgent || worded)) {
            sectionCovered = covered;
            Bulletin rows = table.rowsOf(section);
            for (int other = 0; other < Sections.count(node.topology()); other++) {
                int group = Sections.hubOf(Sections.groupsOf(other, node.topology()), table);
                if (group != node.group()) {
                    node.send(horizon.leaders.node(group), rows);
                }
            }
        }
    }
}
