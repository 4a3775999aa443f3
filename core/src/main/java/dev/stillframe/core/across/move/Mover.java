package dev.stillframe.core.across.move;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.Seals;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term's work on moves. While none is under way, it looks up three rows for each block and does nothing else. */
public final class Mover {
    /** How long the reason for giving up is the answer to the same command. */
    public static final long TOLD_MICROS = 2_000_000;

    private static final long REPEAT_MICROS = 100_000;

    private final Node node;
    private final Ledger ledger;
    private final Steps steps;
    private final Departures departures;
    private final Arrivals arrivals;
    private final Forwarding forwarding;
    private final Runnable rearranged;
    private Map<String, Move> moves = Map.of();
    private byte @Nullable [] deployment;
    private long seenHeight = -1;
    private long repeatAt;

    /** {@code rearranged} hears when a shard has been paused or resumed here, or is known to lie elsewhere. */
    public Mover(
            Node node,
            Ledger ledger,
            Catalogs catalogs,
            Leaders leaders,
            Steps steps,
            Seals seals,
            Runnable rearranged) {
        this(node, ledger, catalogs, leaders, steps, seals::whenReleased, rearranged);
    }

    /** {@code released} tells a target that a shard is its own, once a reply with that stamp could go out. */
    Mover(
            Node node,
            Ledger ledger,
            Catalogs catalogs,
            Leaders leaders,
            Steps steps,
            ObjLongConsumer<Runnable> released,
            Runnable rearranged) {
        this.node = node;
        this.ledger = ledger;
        this.steps = steps;
        this.departures = new Departures(node, ledger, leaders, steps, released);
        this.arrivals = new Arrivals(node, ledger, catalogs, leaders, steps);
        this.forwarding = new Forwarding(node, ledger, leaders, steps);
        this.rearranged = rearranged;
    }

    public static void tell(Node node, Leaders leaders, int group, LinkMessage note) {
        if (node.topology().hasGroup(group)) {
            node.sendToLeader(leaders.node(group), note);
        }
    }

    public void receive(MoveNote note) {
        switch (note) {
            case MoveNote.Offer offer -> arrivals.receive(offer);
            case MoveNote.Parcel parcel -> arrivals.receive(parcel);
            case MoveNote.Restart restart -> arrivals.receive(restart);
            case MoveNote.Gone gone -> arrivals.receive(gone);
            case MoveNote.Arrival arrival -> departures.receive(arrival);
            case MoveNote.Later later -> departures.receive(later);
            case MoveNote.Decline decline -> departures.receive(decline);
            case MoveNote.Whereabouts news -> forwarding.receive(news);
        }
    }

    void declineOtherCode(MoveNote.Offer offer) {
        var _ = arrivals.declineOtherCode(offer);
    }

    public void turn() {
        pursueOnly(_ -> true);
        forwarding.turn();
    }

    void pursueOnly(Predicate<Move> wanted) {
        if (seenHeight != ledger.certified().height()) {
            seenHeight = ledger.certified().height();
            notice(ledger.certified().state(), wanted);
            Retirement.endIfPassedOver(ledger.certified().state(), node, steps);
        }
        if (!moves.isEmpty() && node.timers().isDue(repeatAt)) {
            repeatAt = node.now() + REPEAT_MICROS;
            node.timers().wakeAt(repeatAt);
            moves.values().forEach(this::pursue);
        }
    }

    /**
     * Begins a move, or says how far it has come. Whoever has seen it begin only follows it, or would begin it again
     * once it has been undone.
     *
     * @param stamp that of the block whose state is given
     */
    public MoveProgress request(WritableRows state, Catalog catalog, long stamp, String name, int to, boolean follows)
            throws Refusal {
        if (!catalog.isShard(name) && catalog.service(name) == null && Move.mustWait(state, stamp)) {
            // This group may be the last to hear of a resharding or a deployment that makes the shard.
            return new MoveProgress(MoveProgress.Stage.WAITING, node.group(), 0, 0);
        }
        Shard shard = shardOf(catalog, name);
        if (!node.topology().hasGroup(to)) {
            throw new Refusal(Code.BAD_REQUEST, "there is no group " + Topology.groupName(to));
        }
        int home = Homes.of(state).groupOf(name, shard.firstGroup());
        Move move = Move.find(state, name);
        if (home != node.group()) {
            return new MoveProgress(MoveProgress.Stage.ELSEWHERE, home, 0, 0);
        }
        if (move != null && move.phase() != Move.Phase.LEAVING) {
            return new MoveProgress(MoveProgress.Stage.HANDING_OVER, home, 0, 0);
        }
        if (to == home) {
            if (move != null && !follows) {
                move.forget(state);
            }
            return new MoveProgress(MoveProgress.Stage.DONE, home, 0, 0);
        }
        if (move == null && follows) {
            throw staysHere(name, Objects.requireNonNullElse(departures.whyGivenUp(name), "the move was undone"));
        }
        // Entries that stayed behind would count again if the index and the shard returned.
        boolean deletesIndex = !catalog.isQuarantined()
                && Leftovers.of(state).hasIndexOf(shard.service().name());
        if (move == null && (deletesIndex || Move.mustWait(state, stamp))) {
            return new MoveProgress(MoveProgress.Stage.WAITING, home, 0, 0);
        }
        if (move == null) {
            move = begin(state, catalog, shard, stamp, to);
        } else if (move.peer() != to) {
            throw new Refusal(
                    Code.BAD_REQUEST,
                    move.describe() + ". Wait for that, or undo it with `stillframe move " + name + " "
                            + Topology.groupName(home) + "`");
        }
        return new MoveProgress(
                MoveProgress.Stage.COPYING,
                home,
                departures.copiedRows(move),
                move.rows(ledger.certified().state())
                        .estimate(ledger.certified().state()));
    }

    /** Readies this group for its removal, and answers with what that still waits for. {@code keeps} names what would be lost, if anything. */
    public Answer retire(WritableRows state, Catalog catalog, long stamp, long epoch, @Nullable String keeps)
            throws Refusal {
        return answerOf(Retirement.request(state, catalog, stamp, epoch, node, forwarding, keeps));
    }

    /** The same, on behalf of another group that cannot be asked. */
    public Answer writeOff(WritableRows state, Catalog catalog, long stamp, int group, long epoch, boolean dropMessages)
            throws Refusal {
        return answerOf(Retirement.writeOff(state, catalog, stamp, group, epoch, dropMessages, node));
    }

    private static Answer answerOf(List<String> waiting) {
        return new Answer(Json.object(out -> {
            out.writeFieldName("waiting");
            out.writeArray(waiting.toArray(String[]::new), 0, waiting.size());
        }));
    }

    public Stream<String> warnings() {
        Stream<String> removals = Retirement.groupsLeaving(ledger.certified().state(), node.group()).stream()
                .map(Topology::groupName)
                .map(name -> name + " is being removed, and takes no shards. If `stillframe group remove " + name
                        + "` is not running, run it again");
        return Stream.concat(moves.values().stream().map(Move::describe), removals);
    }

    public int count() {
        return moves.size();
    }

    private static Shard shardOf(Catalog catalog, String name) throws Refusal {
        List<Shard> service = catalog.service(name);
        if (service != null && service.size() > 1) {
            throw new Refusal(
                    Code.BAD_REQUEST,
                    name + " has " + service.size() + " shards: name one, such as "
                            + service.getFirst().name());
        }
        return catalog.shard(name);
    }

    private Move begin(WritableRows state, Catalog catalog, Shard shard, long stamp, int to) throws Refusal {
        String reason = Retirement.groupsLeaving(state, node.group()).contains(to)
                ? Topology.groupName(to) + " is being removed"
                : departures.whyGivenUp(shard.name());
        if (reason != null) {
            throw staysHere(shard.name(), reason);
        }
        for (Leftovers.Table table : Leftovers.of(state).tables()) {
            if (table.service().equals(shard.service().name())) {
                throw new Refusal(
                        Code.BAD_REQUEST,
                        "the rows of the removed table " + table
                                + " would be left behind: first deploy a version that has it, or `stillframe drop "
                                + table + "`");
            }
        }
        List<String> halfDropped = Stream.concat(Condemned.all(state).stream(), Condemned.tables(state).stream())
                .toList();
        // A group that is quarantined only gathers a lost merge, and its target has the same marks by then.
        if (!halfDropped.isEmpty() && !catalog.isQuarantined()) {
            throw staysHere(
                    shard.name(),
                    "it may have timers that a drop has yet to delete, or backfills that it has forgotten: first finish with `stillframe drop "
                            + halfDropped.getFirst() + "`");
        }
        var move = new Move(
                shard.name(),
                stamp,
                Move.Phase.LEAVING,
                to,
                Homes.of(state).epochOf(shard.name()) + 1,
                Move.tablesOf(shard),
                Move.mergedInto(shard, catalog, state),
                Bookmark.start(stamp));
        move.store(state);
        return move;
    }

    private Refusal staysHere(String shard, String reason) {
        return new Refusal(
                Code.BAD_REQUEST, shard + " stays in " + Topology.groupName(node.group()) + ", since " + reason);
    }

    /** Acts at once on each row that has changed, since a paused shard waits for every step. */
    private void notice(Rows state, Predicate<Move> wanted) {
        byte[] row = state.get(Deployment.key());
        boolean changed = !Arrays.equals(row, deployment)
                && forwarding.certified(Deployment.of(row).homes());
        deployment = row;
        Map<String, Move> before = moves;
        moves = new TreeMap<>();
        Move.all(state).stream().filter(wanted).forEach(move -> moves.put(move.shard(), move));
        for (Move move : moves.values()) {
            Move old = before.get(move.shard());
            if (!move.equals(old)) {
                changed |= old == null || old.phase() != move.phase();
                departures.changed(move.shard());
                pursue(move);
            }
        }
        for (String shard : before.keySet()) {
            if (!moves.containsKey(shard)) {
                changed = true;
                departures.changed(shard);
            }
        }
        if (changed) {
            rearranged.run();
        }
    }

    private void pursue(Move move) {
        switch (move.phase()) {
            case LEAVING, FROZEN -> departures.pursue(move);
            case ARRIVING, CLAIMED -> arrivals.report(move);
            case RESTARTING, PURGING -> steps.from(move, 0, edit -> purge(node, move, edit));
        }
    }

    /** Deletes a few rows in each block, so that updates go on. */
    static void purge(Node node, Move move, Steps.Edit edit) {
        WritableRows state = edit.state();
        ShardRows.Page page = move.rows(state)
                .purge(edit, move.bookmark().purgedTo(), node.settings().logUnitBytes());
        if (page.next() != null) {
            move.at(
                            move.phase(),
                            move.bookmark().purging(page.next(), page.rows().size()))
                    .store(state);
        } else if (move.phase() == Move.Phase.RESTARTING) {
            move.at(Move.Phase.ARRIVING, Bookmark.start(move.bookmark().stamp()))
                    .store(state);
        } else {
            move.forget(state);
        }
    }
}
