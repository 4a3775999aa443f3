package dev.stillframe.core.across.move;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Outages;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.lent.LateReturns;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One term's part as the source of moves. It answers each word from the target with whatever that needs next. */
final class Departures {
    /** Longer than an election, or a restart, in the target's group. */
    private static final long PATIENCE_MICROS = 10_000_000;

    private static final int MOST_RESTARTS = 3;
    private static final long OVERDUE_LOAN_MICROS = 1_000_000;

    /** A move that this leader has seen under way. */
    private static final class Watch {
        final long id;
        MoveNote.@Nullable Arrival arrival;

        @Nullable
        Bookmark lost;

        long heardAt;
        int restarts;

        Watch(long id, long now) {
            this.id = id;
            this.heardAt = now;
        }
    }

    /** Why a move was given up, which is kept only until the command that follows it has had time to ask. */
    private record GivenUp(String reason, long at) {}

    private final Node node;
    private final Ledger ledger;
    private final Leaders leaders;
    private final Steps steps;
    private final ObjLongConsumer<Runnable> released;
    private final Map<String, Watch> watches = new HashMap<>();
    private final Map<String, GivenUp> givenUp = new HashMap<>();

    Departures(Node node, Ledger ledger, Leaders leaders, Steps steps, ObjLongConsumer<Runnable> released) {
        this.released = released;
        this.node = node;
        this.ledger = ledger;
        this.leaders = leaders;
        this.steps = steps;
    }

    /** Called from time to time for each certified row of a shard that is still this group's. */
    void pursue(Move move) {
        Watch watch = watchOf(move);
        if (node.now() - watch.heardAt > PATIENCE_MICROS) {
            giveUp(move, Topology.groupName(move.peer()) + " does not answer");
        }
        if (watch.arrival == null) {
            Move first = new Move(
                    move.shard(),
                    move.id(),
                    Move.Phase.ARRIVING,
                    node.group(),
                    move.epoch(),
                    move.tables(),
                    move.mergedAway(),
                    Bookmark.start(ledger.certified().stamp()));
            tell(move.peer(), new MoveNote.Offer(first, Deployment.of(state().get(Deployment.key()))));
        }
    }

    /** Hears that a shard's certified row has changed, so the target's last word may deserve another answer. */
    void changed(String shard) {
        Watch watch = watches.get(shard);
        if (watch != null && watch.arrival != null) {
            answer(watch.arrival);
        }
        Move move = Move.find(state(), shard);
        if (move == null || !move.isDeparture()) {
            watches.remove(shard);
        }
    }

    void receive(MoveNote.Arrival note) {
        Move move = departure(note.move().shard(), note.move().id());
        if (move != null) {
            watchOf(move).arrival = note;
            watchOf(move).heardAt = node.now();
        }
        answer(note);
    }

    void receive(MoveNote.Later later) {
        Move move = departure(later.shard(), later.id());
        if (move != null) {
            watchOf(move).heardAt = node.now();
        }
    }

    void receive(MoveNote.Decline decline) {
        Move move = departure(decline.shard(), decline.id());
        if (move != null) {
            giveUp(move, decline.reason());
        }
    }

    long copiedRows(Move move) {
        MoveNote.Arrival arrival = watchOf(move).arrival;
        return arrival == null ? 0 : arrival.move().bookmark().rows();
    }

    @Nullable
    String whyGivenUp(String shard) {
        givenUp.values().removeIf(old -> node.now() - old.at() > Mover.TOLD_MICROS);
        GivenUp last = givenUp.get(shard);
        return last == null ? null : last.reason();
    }

    private void answer(MoveNote.Arrival note) {
        Move arrival = note.move();
        if (ledger.certified().stamp() < arrival.bookmark().stamp()) {
            // A later leader has told the target more than this one knows.
            return;
        }
        Move move = departure(arrival.shard(), arrival.id());
        if (move == null) {
            // The target will now acknowledge updates that a read of this group at an earlier frame would miss.
            long stamp = ledger.certified().stamp();
            released.accept(() -> tell(arrival.peer(), new MoveNote.Gone(arrival.shard(), arrival.id(), stamp)), stamp);
        } else if (arrival.phase() == Move.Phase.CLAIMED) {
            steps.from(move, note.stamp(), edit -> release(move, edit));
        } else if (arrival.phase() == Move.Phase.ARRIVING) {
            steps.read(move.shard(), () -> supply(move, arrival.bookmark()), () -> changed(move.shard()));
        }
    }

    private void supply(Move move, Bookmark from) {
        Copy copy = Copy.next(
                ledger,
                move.rows(ledger.certified().state()),
                from,
                node.settings().logUnitBytes());
        if (copy == null) {
            Watch watch = watchOf(move);
            watch.restarts += from.equals(watch.lost) ? 0 : 1;
            watch.lost = from;
            tell(move.peer(), new MoveNote.Restart(move.shard(), move.id(), from));
            if (watch.restarts > MOST_RESTARTS) {
                giveUp(move, "it changes faster than it can be copied");
            }
            return;
        }
        boolean frozen = move.phase() == Move.Phase.FROZEN;
        List<Loan> loans = copy.isWhole() ? Move.awaitedLoans(state(), move.tables()) : List.of();
        boolean last = frozen && copy.isWhole() && loans.isEmpty();
        long ids = ledger.certified().header().tally().ids();
        long timeMicros = Skew.of(ledger.certified().state().get(Skew.key()))
                .timeAt(ledger.certified().stamp());
        tell(
                move.peer(),
                new MoveNote.Parcel(
                        move.shard(),
                        move.id(),
                        from,
                        copy.to(),
                        copy.changes(),
                        frozen,
                        last,
                        ids,
                        timeMicros,
                        last ? LateReturns.all(state()) : List.of(),
                        last ? Deployment.of(state().get(Deployment.key())).lost() : List.of(),
                        last ? Outages.of(state()) : List.of()));
        // A borrower that is down would keep the whole shard frozen, where now it holds only some rows.
        long overdue = ledger.certified().stamp() - OVERDUE_LOAN_MICROS;
        if (!frozen
                && from.next() == null
                && copy.isWhole()
                && loans.stream().allMatch(loan -> loan.stamp() > overdue)) {
            steps.from(move, 0, edit -> move.in(Move.Phase.FROZEN).store(edit.state()));
        }
    }

    private static void release(Move move, Steps.Edit edit) {
        edit.place(Homes.of(edit.state()).with(move.shard(), new Homes.Home(move.peer(), move.epoch())));
        move.in(Move.Phase.PURGING).store(edit.state());
    }

    /** Once the shard is frozen, the target may have claimed it. */
    private void giveUp(Move move, String reason) {
        if (move.phase() == Move.Phase.LEAVING) {
            steps.from(move, 0, edit -> {
                move.forget(edit.state());
                givenUp.put(move.shard(), new GivenUp(reason, node.now()));
            });
        }
    }

    private @Nullable Move departure(String shard, long id) {
        Move move = Move.find(state(), shard);
        return move != null && move.id() == id && move.isDeparture() ? move : null;
    }

    private Watch watchOf(Move move) {
        return Objects.requireNonNull(watches.compute(
                move.shard(), (_, old) -> old != null && old.id == move.id() ? old : new Watch(move.id(), node.now())));
    }

    private Rows state() {
        return ledger.certified().state();
    }

    private void tell(int group, MoveNote note) {
        Mover.tell(node, leaders, group, note);
    }
}
