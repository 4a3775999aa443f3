package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;

/**
 * What one node tells another of its table. Whole tables for all would grow with the square of the groups. So in a cluster of several
 * {@link Sections}, a node that is no reader gets a <em>brief</em>: a {@link Summary}, with the rows of the sender's group, of its own, of those that it
 * is a witness of, and of the exceptions.
 */
final class Briefs {
    private static final long ASK_MICROS = 30_000;

    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    private long askedAt = Long.MIN_VALUE / 2;

    Briefs(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;
    }

    void tell(int peer) {
        Topology topology = node.topology();
        if (horizon.sections().count() == 1 || !topology.hasNode(peer) || topology.isReader(peer)) {
            node.send(peer, table.whole());
            return;
        }
        int group = topology.groupOf(peer);
        List<Integer> rows = new ArrayList<>(rememberedBy(group));
        rows.add(group);
        rows.add(node.group());
        rows.removeIf(each -> !topology.hasGroup(each));
        node.send(peer, table.summedUpBut(rows));
    }

    /** A witness needs these groups' own rows, whatever a summary says. */
    List<Integer> rememberedBy(int group) {
        return node.topology().hasGroup(group) ? horizon.witnesses().rememberedBy(group) : List.of();
    }

    /** Asks for the whole table of a leader whose brief has shown that this node has missed some rows. */
    void askForAll(int from) {
        Topology topology = node.topology();
        if (node.now() - askedAt >= ASK_MICROS
                && topology.isVoter(from)
                && horizon.leaders.node(topology.groupOf(from)) == from) {
            askedAt = node.now();
            node.send(from, new Ask(node.self(), Ask.Kind.SEAL, 0, 0));
        }
    }
}
