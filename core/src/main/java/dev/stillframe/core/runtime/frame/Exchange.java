package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A leader's bulletins to its {@link Sections hub}, or as a hub to its section and the other hubs. No update waits for them. */
final class Exchange {
    /** A wish is <em>lone</em> if no group has had one for this long. */
    private static final long QUIET_MICROS = 45_000;

    private static final int INTERVALS_AHEAD = 2;

    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    private final Chase chase;
    private final Pace toHub;
    private final Pace toSection;
    private final Pace toHubs;

    private boolean lone;
    private boolean lastHub;
    private long toldWanted;
    private long toldEra;
    private int toldHub = Topology.NO_NODE;
    private long settledWish;

    Exchange(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;
        this.chase = new Chase(node, horizon);
        this.toHub = new Pace(node.timers());
        this.toSection = new Pace(node.timers());
        this.toHubs = new Pace(node.timers());
    }

    /** Whether this leader takes itself for the hub of the last section that is heard from. */
    boolean isLastHub() {
        return lastHub;
    }

    void wish(long stamp) {
        lone |= stamp - table.wanted() > QUIET_MICROS;
        table.want(stamp + (horizon.isCrowded() ? INTERVALS_AHEAD * horizon.blockIntervalMicros() : 0));
    }

    /** Returns its hub. {@code attested} says that somebody waits for its newest attestation. */
    int turn(boolean attested, long wished) {
        table.turn();
        List<Integer> section = horizon.sections().around(node.group());
        int hubGroup = Sections.hubOf(section, table);
        int hub = horizon.leaders.node(hubGroup);

        if (hub != node.self()) {
            toldWanted = Math.max(toldWanted, table.othersWanted());
        }
        // A wish that has been told and is still to come will be followed by an attestation, which carries the next.
        boolean urgent =
                (table.wanted() > toldWanted && toldWanted < node.clock().now())
                        || hub != toldHub
                        || horizon.eras.inUse().id() != toldEra;
        toldHub = hub;
        toldEra = horizon.eras.inUse().id();

        if (hub == node.self()) {
            gather(section, urgent);
        } else {
            report(section, hub, urgent || attested);
        }
        lone = false;
        lastHub = hub == node.self() && Sections.hubOf(node.topology().groupNumbers(), table) == node.group();

        chase.turn(wished, hubGroup);
        return hub;
    }

    /** A seal that is wanted goes with its attestation. One that only marks time goes at once, with the attestation of the one before. */
    private void report(List<Integer> section, int hub, boolean urgent) {
        long sealed = table.sealed(node.group());
        boolean attestationFollows =
                table.wanted() > table.attestation(node.group()).high();
        if (toHub.take(attestationFollows ? toHub.round() : sealed, sealed, urgent || lone)) {
            toldWanted = table.wanted();
            Bulletin own = table.rowsOf(List.of(node.group()));
            if (lone) {
                // A read that follows one update in a quiet cluster need not wait for the step through the hub.
                tell(section, leader -> node.send(leader, own));
            } else {
                node.send(hub, own);
            }
        }
    }

    private void gather(List<Integer> section, boolean urgent) {
        Topology topology = node.topology();
        // The last round that was wanted has no next one to carry its attestations. Readers listen for them.
        boolean last = table.coveredByAll() >= table.wanted()
                && settledWish < table.wanted()
                && topology.readers().isEmpty();
        settledWish = last ? table.wanted() : settledWish;

        if (toSection.take(horizon.eras.stored(), table.sealVersion(), urgent || last)) {
            toldWanted = table.wanted();
            tell(section, horizon.briefs::tell);
        }
        if (horizon.sections().count() > 1) {
            tellHubs(section, urgent);
        }
    }

    private void tell(List<Integer> groups, IntConsumer leader) {
        for (int group : groups) {
            if (group != node.group()) {
                leader.accept(horizon.leaders.node(group));
            }
        }
    }

    private void tellHubs(List<Integer> section, boolean urgent) {
        long news = 0;
        for (int group : section) {
            news += table.sealed(group) + table.attestation(group).high();
        }

        if (toHubs.take(table.coveredBy(section), news, urgent)) {
            Sections sections = horizon.sections();
            Bulletin rows = table.rowsOf(section);
            tell(
                    IntStream.range(0, sections.count())
                            .mapToObj(other -> Sections.hubOf(sections.groupsOf(other), table))
                            .toList(),
                    hub -> node.send(hub, rows));
        }
    }
}
