package dev.stillframe.core.across.move;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A group's last steps before it is removed: it takes no more shards, and waits until nothing leads to it. That holds for
 * one epoch. If the cluster agrees on another change as the next, the group goes on as before.
 */
public final class Retirement {
    /** Release 0.2.0 named no epoch, and its retirements never end. */
    public static final long ANY_EPOCH = Long.MAX_VALUE;

    private Retirement() {}

    public static boolean hasBegun(Rows state) {
        return state.get(key()) != null;
    }

    static void endIfPassedOver(Rows certified, Node node, Steps steps) {
        if (hasBegun(certified) && epochOf(certified) < node.topology().epoch()) {
            steps.take("(retirement)", 0, edit -> {
                if (epochOf(edit.state()) < node.topology().epoch()) {
                    edit.state().delete(key());
                }
            });
        }
    }

    /** The epoch that it holds for, or -1 if it has not begun. */
    private static long epochOf(Rows state) {
        byte[] row = state.get(key());
        if (row == null) {
            return -1;
        }
        return row.length == Long.BYTES ? ANY_EPOCH : new Decoder(row, Long.BYTES, Long.BYTES).i64();
    }

    /**
     * Begins it, or says what it still waits for. Once that is nothing, it stays so until the epoch ends.
     *
     * @param stamp that of the block whose state is given
     */
    static List<String> request(
            WritableRows state, Catalog catalog, long stamp, long epoch, Node node, Forwarding forwarding)
            throws Refusal {
        if (epoch < node.topology().epoch()) {
            throw new Refusal(
                    Code.BAD_REQUEST, "the cluster has changed meanwhile, so this copy of cluster.toml is out of date");
        }
        if (epochOf(state) < epoch) {
            List<String> moves = Move.isBarred(state)
                    ? List.of("a service is being resharded")
                    : Move.all(state).stream().map(Move::describe).toList();
            if (!moves.isEmpty()) {
                return moves;
            }
            requireEmpty(state, catalog, node.group());
            Encoder row = new Encoder().i64(stamp);
            state.put(key(), (epoch == ANY_EPOCH ? row : row.i64(epoch)).toBytes());
        }
        long begun = new Decoder(Objects.requireNonNull(state.get(key()))).i64();
        List<String> waiting = new ArrayList<>();
        for (int group : node.topology().groupNumbers()) {
            MoveNote.Whereabouts word = forwarding.lastWordOf(group);
            if (group != node.group()
                    && (word == null
                            || word.stamp() <= begun
                            || word.waiting()
                            || names(word.homes(), catalog, node.group()))) {
                forwarding.ask(group);
                waiting.add(Topology.groupName(group) + " has yet to say that it needs nothing of this group");
            }
        }
        return waiting;
    }

    private static void requireEmpty(Rows state, Catalog catalog, int group) throws Refusal {
        String name = Topology.groupName(group);
        Homes homes = Homes.of(state);
        for (Shard shard : catalog.shards()) {
            if (homes.groupOf(shard.name(), shard.firstGroup()) == group) {
                throw new Refusal(
                        Code.BAD_REQUEST,
                        name + " holds " + shard.name() + ". Move its shards first, with `stillframe balance --empty "
                                + name + " --apply`");
            }
        }
        boolean hasQueues = Stream.of(
                        StateKeys.Space.CHANNELS,
                        StateKeys.Space.RECEIVED,
                        StateKeys.Space.TIMERS,
                        StateKeys.Space.FAILED)
                .anyMatch(space ->
                        !StateKeys.under(state, space.key().toBytes(), 1).isEmpty());
        if (hasQueues || !Leftovers.of(state).tables().isEmpty()) {
            throw new Refusal(
                    Code.BAD_REQUEST,
                    name + " keeps rows or messages of a removed service. Deploy a version that has it, and move it");
        }
    }

    private static boolean names(Homes homes, Catalog catalog, int group) {
        return catalog.shards().stream().anyMatch(shard -> homes.groupOf(shard.name(), shard.firstGroup()) == group);
    }

    private static byte[] key() {
        return StateKeys.Space.RETIRED.key().toBytes();
    }
}
