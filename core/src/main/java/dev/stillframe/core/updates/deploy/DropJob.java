package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.backfill.Backfills;
import dev.stillframe.core.across.message.Courier;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.Discards;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.group.ledger.ShardState;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.mail.DroppedMail;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One group's part in dropping a removed table or service. It deletes a few rows in each block, so updates go on. */
public final class DropJob implements Job {
    private static final int ROWS_PER_BLOCK = 1000;
    private static final Failure LAPSED = new Failure(Code.UNAVAILABLE, "the group has stopped waiting for this drop");

    private final Node node;
    private final Courier courier;
    private final Ticket ticket;
    private final String name;
    private boolean begun;
    private @Nullable DroppedMail mail;

    public DropJob(Node node, Courier courier, Ticket ticket, String name) {
        this.node = node;
        this.courier = courier;
        this.ticket = ticket;
        this.name = name;
    }

    /** Marks what is to be dropped. No group deletes anything until all have, so that no part of it can return. */
    public static Answer condemn(BlockBuilder builder, String name, Leftovers elsewhere) throws Refusal {
        if (!isReserved(builder, name)) {
            throw new Refusal(LAPSED);
        }
        Leftovers marked = Leftovers.of(builder.run().state()).knowing(elsewhere.services());
        // A service that counts as dropped loses its messages at once, so that waits for the next round.
        builder.add(new Item.Leave(new Leftovers(marked.drop(name).tables(), marked.services())));
        elsewhere.services().forEach(service -> Condemned.add(builder.writes(), service.name()));
        if (Backfills.remember(builder.run().state(), builder.run().catalog(), name)) {
            // It may have no rows to mark, and the table must not return while other groups remember its backfills.
            Condemned.add(builder.writes(), name);
        }
        // A group with none of the rows may never hear of this drop again, so it does all of its part now.
        for (ShardState kind : ShardState.values()) {
            fateOf(kind, builder, name).run();
        }
        if (Leftovers.namesTable(name) && !marked.has(name)) {
            // Its page files may have rows that it once held or borrowed.
            Discards.add(builder.writes());
        }
        return new Answer(new byte[0]);
    }

    private static Runnable fateOf(ShardState kind, BlockBuilder builder, String name) {
        return switch (kind) {
            case BACKFILL_PLACES ->
                () -> Backfills.drop(builder.writes(), builder.run().catalog(), name);
            // A table has none of these. A service's are for DroppedMail, in the next round.
            case QUEUES, FAILED_MESSAGES, TIMERS -> () -> {};
            // A retry still gets its first reply, until the key expires.
            case IDEMPOTENCY_KEYS -> () -> {};
        };
    }

    /** A deployment may have brought the name back since the first round. */
    private static boolean isReserved(BlockBuilder builder, String name) {
        return Reservation.heldBy(builder.run().state(), Reservation.holderOfDrop(name)) != null;
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        Rows state = builder.run().state();
        if (!begun) {
            if (!isReserved(builder, name)) {
                builder.refuse(ticket, LAPSED);
                return true;
            }
            builder.add(new Item.Leave(Leftovers.of(state).drop(name)));
            begun = true;
            builder.whenDiscarded(() -> begun = false);
        }
        builder.want();
        return !purgeSome(builder, name) && dropMail(builder);
    }

    /** Deletes a few rows of the dropped tables with a name, or returns false if there are none. */
    static boolean purgeSome(BlockBuilder builder, String name) {
        Rows state = builder.run().state();
        Leftovers leftovers = Leftovers.of(state);
        Leftovers.Table table = leftovers.tablesNamed(name).stream()
                .filter(Leftovers.Table::dropped)
                .findFirst()
                .orElse(null);
        if (table == null) {
            return false;
        }
        builder.add(new Item.Purge(table.prefix(), ROWS_PER_BLOCK));
        if (!table.hasRows(state)) {
            builder.add(new Item.Leave(leftovers.without(table)));
            Discards.add(builder.writes());
        }
        return true;
    }

    static Optional<Leftovers.Service> droppedService(Rows state, String name) {
        return Leftovers.of(state).services().stream()
                .filter(removed -> removed.name().equals(name) && removed.dropped())
                .findAny();
    }

    private boolean dropMail(BlockBuilder builder) {
        Leftovers.Service service = droppedService(builder.run().state(), name).orElse(null);
        if (service != null) {
            // One can have begun only if the reservation has lapsed.
            if (!Rearrangements.of(builder.run().state()).isEmpty()) {
                builder.refuse(ticket, LAPSED);
                return true;
            }
            mail = mail != null ? mail : new DroppedMail(node, courier, service);
            if (!mail.advance(builder)) {
                boolean late = ticket.deadlineAt() <= node.now();
                if (late) {
                    builder.refuse(ticket, new Failure(Code.UNAVAILABLE, "messages to " + name + " still wait"));
                }
                return late;
            }
            Discards.add(builder.writes());
        }
        Condemned.remove(builder.writes(), name);
        builder.reply(ticket, new Answer(new byte[0]));
        return true;
    }
}
