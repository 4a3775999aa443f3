package dev.stillframe.core.across.move;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.IndexFills;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Outages;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.lent.Borrowers;
import dev.stillframe.core.group.lent.LateReturns;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term's part as the target of moves. It reports its row, and takes the step that the source's answer allows. */
final class Arrivals {

    private final Node node;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final Leaders leaders;
    private final Steps steps;

    Arrivals(Node node, Ledger ledger, Catalogs catalogs, Leaders leaders, Steps steps) {
        this.node = node;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.leaders = leaders;
        this.steps = steps;
    }

    void report(Move move) {
        if (move.phase() == Move.Phase.ARRIVING && node.topology().hasRemoved(move.peer())) {
            // It began with a late copy of an offer.
            steps.from(move, 0, edit -> move.in(Move.Phase.PURGING).store(edit.state()));
        }
        Move fromHere = new Move(
                move.shard(),
                move.id(),
                move.phase(),
                node.group(),
                move.epoch(),
                List.of(),
                List.of(),
                move.bookmark());
        Mover.tell(
                node,
                leaders,
                move.peer(),
                new MoveNote.Arrival(fromHere, ledger.certified().stamp()));
    }

    void receive(MoveNote.Offer offer) {
        Move move = offer.move();
        if (Move.mustWait(ledger.certified().state(), ledger.certified().stamp()) || declineOtherCode(offer)) {
            return;
        }
        if (Retirement.hasBegun(ledger.certified().state())) {
            decline(move, "is being removed");
        } else if (mayBegin(ledger.certified().state(), offer)) {
            steps.take(move.shard(), move.bookmark().stamp(), edit -> {
                Catalog catalog = catalogs.of(edit.state());
                if (catalog != null && runs(edit.state(), offer) && mayBegin(edit.state(), offer)) {
                    move.store(edit.state());
                    learn(LostTime.own(offer.deployment().lost()), catalog, edit);
                }
            });
        } else if (node.clusterVersion() >= Version.SEVEN && deletesKeysOf(move)) {
            Mover.tell(node, leaders, move.peer(), new MoveNote.Later(move.shard(), move.id()));
        }
    }

    private boolean deletesKeysOf(Move move) {
        Rows state = ledger.certified().state();
        return Move.all(state).stream()
                .anyMatch(old -> old.phase() == Move.Phase.PURGING && old.sharesKeysWith(move, state));
    }

    /** Declines an offer from a group that runs other code, and says whether it did. */
    boolean declineOtherCode(MoveNote.Offer offer) {
        if (runs(ledger.certified().state(), offer)) {
            return false;
        }
        decline(offer.move(), "runs another version of an application: deploy again first");
        return true;
    }

    /** The shard may lack what its source's lost entries showed. If this group first hears of a loss so, it cannot tell whose that is. */
    private void learn(List<LostTime> times, Catalog catalog, Steps.Edit edit) {
        WritableRows state = edit.state();
        List<LostTime> news = LostTime.unheard(times, lostOf(state));
        if (!news.isEmpty()) {
            List<Long> lent = Stream.concat(
                            Borrowers.all(state).stream().map(Borrowers.Borrowing::table),
                            tablesReturnedIn(news, LateReturns.all(state)))
                    .toList();
            IndexFills.beginWhereLent(state, catalog, shard -> shard.group() == node.group(), lent);
        }
        if (LostTime.add(state, times)) {
            edit.place(Homes.of(state));
        }
    }

    void receive(MoveNote.Parcel parcel) {
        Move move = find(parcel.shard(), parcel.id());
        if (move == null
                || move.phase() != Move.Phase.ARRIVING
                || !move.bookmark().equals(parcel.from())) {
            return;
        }
        if (!parcel.frozen()
                && steps.room()
                        .isNearlyFull(
                                ledger.certified().state(), parcel.changes().bytes())) {
            decline(move, "has no room for it (" + steps.room().describe() + ")");
        } else {
            steps.from(move, parcel.to().stamp(), edit -> {
                Catalog catalog = catalogs.of(edit.state());
                if (catalog != null) {
                    unpack(move, parcel, catalog, edit);
                }
            });
        }
    }

    void receive(MoveNote.Restart restart) {
        Move move = find(restart.shard(), restart.id());
        if (move != null
                && move.phase() == Move.Phase.ARRIVING
                && move.bookmark().equals(restart.lost())) {
            steps.from(move, 0, edit -> move.in(Move.Phase.RESTARTING).store(edit.state()));
        }
    }

    void receive(MoveNote.Gone gone) {
        Move move = find(gone.shard(), gone.id());
        if (move != null && move.phase() == Move.Phase.CLAIMED) {
            steps.from(move, gone.stamp(), edit -> move.forget(edit.state()));
        } else if (move != null && move.phase() == Move.Phase.ARRIVING) {
            steps.from(move, 0, edit -> move.in(Move.Phase.PURGING).store(edit.state()));
        }
    }

    private void unpack(Move move, MoveNote.Parcel parcel, Catalog catalog, Steps.Edit edit) {
        for (Changes.Cursor row = parcel.changes().cursor(); row.next(); ) {
            if (row.isDelete()) {
                edit.state().delete(row.key());
            } else if (ShardRows.isReceipt(row.key())) {
                edit.adoptReceipts(ShardRows.shardOfReceipt(row.key()), new Entry(row.key(), row.value()));
            } else {
                edit.state().put(row.key(), row.value());
            }
        }
        move.at(parcel.last() ? Move.Phase.CLAIMED : Move.Phase.ARRIVING, parcel.to())
                .store(edit.state());
        if (parcel.last()) {
            node.counters().increment(Counter.SHARDS_TAKEN_OVER);
            edit.raiseIds(parcel.ids());
            raiseTime(parcel, edit.state());
            inherit(parcel, catalog, edit.state());
            Outages.inherit(edit.state(), parcel.outages(), parcel.to().stamp());
            edit.place(Homes.of(edit.state()).with(move.shard(), new Homes.Home(node.group(), move.epoch())));
        }
    }

    /** The shard may lack what a borrower has lost. This group may have heard of that loss already, before the source did. */
    private static void inherit(MoveNote.Parcel parcel, Catalog catalog, WritableRows state) {
        List<LateReturns.Return> returns = parcel.lateReturns();
        returns.forEach(late -> LateReturns.keep(state, late));
        List<LostTime> known = lostOf(state);
        IndexFills.beginWhereLent(
                state,
                catalog,
                shard -> shard.name().equals(parcel.shard()),
                tablesReturnedIn(LostTime.unheard(known, parcel.lost()), returns)
                        .toList());
        var _ = LostTime.add(
                state,
                known.stream()
                        .filter(time -> returns.stream().anyMatch(late -> time.spans(late.stamp())))
                        .map(time -> time.elsewhere(false))
                        .toList());
    }

    private static Stream<Long> tablesReturnedIn(List<LostTime> times, List<LateReturns.Return> returns) {
        return returns.stream()
                .filter(late -> times.stream().anyMatch(time -> time.spans(late.stamp())))
                .map(LateReturns.Return::table);
    }

    private static List<LostTime> lostOf(Rows state) {
        return Deployment.of(state.get(Deployment.key())).lost();
    }

    /** The shard's next update must not be told an earlier time than its last. */
    private static void raiseTime(MoveNote.Parcel parcel, WritableRows state) {
        Skew skew = Skew.of(state.get(Skew.key()));
        Skew raised = skew.noEarlierThan(parcel.timeMicros(), parcel.to().stamp());
        if (!raised.equals(skew)) {
            state.put(Skew.key(), raised.toBytes());
        }
    }

    /** An offer may be a late copy, of a move that has long been done. */
    private boolean mayBegin(Rows state, MoveNote.Offer offer) {
        Move move = offer.move();
        return !Move.mustWait(state, ledger.certified().stamp())
                && Homes.of(state).resharded().equals(offer.deployment().homes().resharded())
                && Move.all(state).stream().noneMatch(other -> other.sharesKeysWith(move, state))
                && !Retirement.hasBegun(state)
                && Homes.of(state).epochOf(move.shard()) < move.epoch();
    }

    private static boolean runs(Rows state, MoveNote.Offer offer) {
        return Deployment.of(state.get(Deployment.key()))
                .releases()
                .equals(offer.deployment().releases());
    }

    private @Nullable Move find(String shard, long id) {
        Move move = Move.find(ledger.certified().state(), shard);
        return move != null && move.id() == id ? move : null;
    }

    private void decline(Move move, String reason) {
        Mover.tell(
                node,
                leaders,
                move.peer(),
                new MoveNote.Decline(move.shard(), move.id(), Topology.groupName(node.group()) + " " + reason));
    }
}
