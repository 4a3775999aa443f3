package dev.stillframe.core.across.move;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.PossibleHome;
import dev.stillframe.core.group.catalog.PossibleKeepers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Borrowers;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's last steps before it is removed: it takes no more shards, and waits until nothing leads to it. That holds for
 * one epoch. If the cluster agrees on another change as the next, the group goes on as before. For a group that cannot be
 * asked, every other one <em>writes it off</em>: it vouches that nothing leads there, and keeps that so for the epoch.
 */
public final class Retirement {
    /** Later than every epoch. */
    public static final long ANY_EPOCH = Long.MAX_VALUE;

    private record WrittenOff(long epoch, List<Integer> groups) {
        static WrittenOff of(Rows state) {
            byte[] row = state.get(key());
            Decoder in = row == null ? null : new Decoder(row);
            return in == null
                    ? new WrittenOff(ANY_EPOCH, List.of())
                    : new WrittenOff(in.i64(), in.list(_ -> in.below(Topology.MOST_GROUPS)));
        }

        void store(WritableRows state) {
            state.put(
                    key(),
                    new Encoder()
                            .i64(epoch)
                            .list(groups, (group, out) -> out.varint(group))
                            .toBytes());
        }

        static byte[] key() {
            return PlatformRow.WRITTEN_OFF.key().toBytes();
        }
    }

    private Retirement() {}

    public static boolean hasBegun(Rows state) {
        return state.get(key()) != null;
    }

    /** The groups that must get no shard, as far as the one with this state and number knows. */
    public static List<Integer> groupsLeaving(Rows state, int own) {
        return Stream.concat(hasBegun(state) ? Stream.of(own) : Stream.empty(), WrittenOff.of(state).groups().stream())
                .toList();
    }

    /** Ends those of earlier epochs. */
    private static void endBefore(WritableRows state, long epoch) {
        if (hasBegun(state) && epochOf(state) < epoch) {
            state.delete(key());
        }
        if (WrittenOff.of(state).epoch() < epoch) {
            state.delete(WrittenOff.key());
        }
    }

    static void endIfPassedOver(Rows certified, Node node, Steps steps) {
        long epoch = node.topology().epoch();
        if ((hasBegun(certified) && epochOf(certified) < epoch)
                || WrittenOff.of(certified).epoch() < epoch) {
            steps.take("(retirement)", 0, edit -> endBefore(edit.state(), epoch));
        }
    }

    /** The epoch that it holds for, or -1 if it has not begun. */
    private static long epochOf(Rows state) {
        byte[] row = state.get(key());
        if (row == null) {
            return -1;
        }
        return new Decoder(row, Long.BYTES, Long.BYTES).i64();
    }

    /**
     * Begins it, or says what it still waits for. Once that is nothing, it stays so until the epoch ends.
     *
     * @param stamp that of the block whose state is given
     */
    static List<String> request(
            WritableRows state,
            Catalog catalog,
            long stamp,
            long epoch,
            Node node,
            Forwarding forwarding,
            @Nullable String keeps)
            throws Refusal {
        List<String> underWay = check(state, catalog, stamp, node.group(), epoch, node);
        if (!underWay.isEmpty()) {
            return underWay;
        }
        if (keeps != null) {
            throw new Refusal(Code.BAD_REQUEST, Topology.groupName(node.group()) + " keeps " + keeps);
        }
        if (epochOf(state) < epoch) {
            state.put(key(), new Encoder().i64(stamp).i64(epoch).toBytes());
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

    /** Writes a group off, or says what must end first. For {@link #ANY_EPOCH} it only says whether it would. */
    static List<String> writeOff(
            WritableRows state, Catalog catalog, long stamp, int group, long epoch, boolean dropMessages, Node node)
            throws Refusal {
        List<String> underWay = check(state, catalog, stamp, group, epoch, node);
        if (!underWay.isEmpty()) {
            return underWay;
        }
        String unsettled = PossibleHome.anyShardIn(state, group);
        if (unsettled != null) {
            throw new Refusal(
                    Code.BAD_REQUEST,
                    "a deployment that was interrupted may have put " + unsettled + " in " + Topology.groupName(group)
                            + ", so start that group. Deploy again first, once it runs");
        }
        // A group that has lost updates may have lost its note of the other's loss, and new groups copy its notes.
        if (!dropMessages
                && (catalog.isQuarantined() || !PossibleKeepers.all(state).isEmpty())) {
            throw new Refusal(
                    Code.BAD_REQUEST,
                    "the cluster has once lost updates, and " + Topology.groupName(group)
                            + " may keep messages that have not run, so start that group. If it is gone for good, add --drop-messages");
        }
        if (epoch == ANY_EPOCH) {
            return List.of();
        }
        WrittenOff before = WrittenOff.of(state);
        Stream<Integer> earlier = before.epoch() == epoch ? before.groups().stream() : Stream.empty();
        new WrittenOff(
                        epoch,
                        Stream.concat(earlier, Stream.of(group)).distinct().toList())
                .store(state);
        return List.of();
    }

    /** Returns what is under way that could yet give the group a shard. With nothing, it must have none. */
    private static List<String> check(Rows state, Catalog catalog, long stamp, int group, long epoch, Node node)
            throws Refusal {
        if (epoch < node.topology().epoch()) {
            throw new Refusal(Code.BAD_REQUEST, "the cluster's nodes have changed meanwhile");
        }
        List<String> underWay = Move.mustWait(state, stamp)
                ? List.of("a resharding, a deployment, a drop or `group add` is under way")
                : Move.all(state).stream()
                        .filter(move -> group == node.group() || group == move.peer())
                        .map(Move::describe)
                        .toList();
        if (underWay.isEmpty()) {
            requireNoShard(state, catalog, group, node.topology());
            if (group == node.group()
                    ? Amendment.anyIn(state)
                    : Borrowers.all(state).stream().anyMatch(lent -> lent.group() == group)) {
                return List.of(Topology.groupName(group)
                        + " has yet to give back rows that its atomic updates may have changed, so it must run");
            }
        }
        return underWay;
    }

    /** Even a removed service that is dropped, or has no rows, leaves the counts of its messages where it lay. */
    private static void requireNoShard(Rows state, Catalog catalog, int group, Topology topology) throws Refusal {
        String name = Topology.groupName(group);
        Homes homes = Homes.of(state);
        for (Shard shard : catalog.shards()) {
            if (homes.groupOf(shard.name(), shard.firstGroup()) == group) {
                throw new Refusal(
                        Code.BAD_REQUEST,
                        name + " holds " + shard.name() + ". Move its shards first, with `stillframe balance --empty "
                                + name + " --apply`, once it runs");
            }
        }
        for (Leftovers.Service removed : Leftovers.of(state).services()) {
            for (int index = 0; index < removed.shards().size(); index++) {
                if (homes.groupOf(
                                removed.shards().get(index), (removed.firstGroup() + index) % topology.foundingGroups())
                        == group) {
                    throw new Refusal(
                            Code.BAD_REQUEST,
                            name + " keeps rows or messages of a removed service, " + removed.name()
                                    + ". Deploy a version that has it, and move it");
                }
            }
        }
    }

    private static boolean names(Homes homes, Catalog catalog, int group) {
        return catalog.shards().stream().anyMatch(shard -> homes.groupOf(shard.name(), shard.firstGroup()) == group);
    }

    private static byte[] key() {
        return PlatformRow.RETIREMENT.key().toBytes();
    }
}
