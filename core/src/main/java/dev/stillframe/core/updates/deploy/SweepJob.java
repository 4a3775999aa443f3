package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.message.FailedMessage;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Discards;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.Sweep;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import dev.stillframe.core.updates.loan.Waiter;
import dev.stillframe.core.updates.mail.ErasedLetters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Carries on a group's {@link Sweep}, a page in each block, so updates go on. It changes no value as the running code sees it.
 * Queued messages are left alone, since their receivers may hold copies, and drop the fields as they handle them.
 */
public final class SweepJob implements Job {
    private static final int ROWS_PER_BLOCK = 1000;
    private static final int BYTES_PER_BLOCK = 256 << 10;

    private final int group;
    private final Waiter waiter;

    /** The rows of its last page that it could not rewrite yet, in order. It goes on from the first. */
    private final List<byte[]> putOff = new ArrayList<>();

    public SweepJob(int group, Waiter waiter) {
        this.group = group;
        this.waiter = waiter;
    }

    public static Stream<String> warnings(Rows state) {
        return Sweep.isUnderWay(state)
                ? Stream.of("is erasing fields from its rows; moves and reshardings wait until that is done")
                : Stream.empty();
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        WritableRows state = builder.writes();
        byte[] next = Sweep.nextKey(state);
        if (next == null) {
            return true;
        }
        // Those hold the fields too. A group that is quarantined may delete them only as it rejoins, which may wait for
        // the
        // sweep.
        if (!builder.run().catalog().isQuarantined() && Rearrangements.haveLeftCopies(state)) {
            return false;
        }
        if (putOff.stream().anyMatch(builder.gate()::isLent)) {
            waiter.awaitReturnOf(putOff, builder.stamp());
            return false;
        }
        putOff.clear();
        waiter.leave();
        builder.want();
        for (Map.Entry<byte[], Consumer<Entry>> part : parts(builder).entrySet()) {
            byte[] from = Arrays.compareUnsigned(next, part.getKey()) > 0 ? next : part.getKey();
            List<Entry> page =
                    new Range(from, StateKeys.after(part.getKey()), ROWS_PER_BLOCK, false).scan(state, BYTES_PER_BLOCK);
            page.forEach(part.getValue());
            if (!putOff.isEmpty()) {
                Sweep.advance(state, putOff.getFirst());
                waiter.awaitReturnOf(putOff, builder.stamp());
                return false;
            }
            if (!page.isEmpty()) {
                Sweep.advance(state, Range.of(page.getLast().key()).to());
                return false;
            }
        }
        Sweep.end(state);
        Discards.add(state);
        return true;
    }

    /** What to do with each row under a prefix, in the order of the keys. */
    private NavigableMap<byte[], Consumer<Entry>> parts(BlockBuilder builder) {
        WritableRows state = builder.writes();
        Catalog catalog = builder.run().catalog();
        NavigableMap<byte[], Consumer<Entry>> parts = new TreeMap<>(Arrays::compareUnsigned);
        var letters = new ErasedLetters(state, catalog);
        parts.put(PlatformRow.FAILED.key().toBytes(), row -> strip(FailedMessage.read(row.value()), letters, state));
        parts.put(PlatformRow.TIMERS.key().toBytes(), row -> strip(Timer.read(row), letters, state));
        for (Placement running : catalog.placements()) {
            Erasures erasures = Erasures.of(state, running.release().application());
            for (Shard shard :
                    running.shards().filter(each -> each.group() == group).toList()) {
                for (TableType table : shard.service().tables()) {
                    StoredType type = StoredType.of(table);
                    if (erasures.concern(type)) {
                        parts.put(
                                new Encoder().i64(shard.prefixOf(table)).toBytes(),
                                row -> shorten(
                                        row,
                                        erasures.strip(type, row.value()),
                                        (key, value) -> rewrite(builder, shard, key, value)));
                    }
                }
            }
            // A table that was left behind is no shard's, so it is neither lent nor frozen.
            erasures.leftTables(Leftovers.of(state), running)
                    .forEach((table, slot) -> parts.put(
                            new Encoder().i64(table.prefix()).toBytes(),
                            row -> shorten(row, erasures.strip(table.service(), slot, row.value()), state::put)));
        }
        return parts;
    }

    private static void shorten(Entry row, byte[] stripped, BiConsumer<byte[], byte[]> put) {
        if (stripped.length < row.value().length) {
            put.accept(row.key(), stripped);
        }
    }

    /** What is stored of a lent row may be older than its borrower's value, and followers would take it for a later one. */
    private void rewrite(BlockBuilder builder, Shard shard, byte[] row, byte[] value) {
        if (builder.gate().admits(Writer.BOOKKEEPING, shard.name())
                && !builder.gate().isLent(row)) {
            builder.rewrite(Writer.BOOKKEEPING, shard, row, value);
        } else {
            putOff.add(row);
        }
    }

    /** A shard that is paused has left for another group, and what is here is being cleared away. */
    private static void strip(Timer timer, ErasedLetters letters, WritableRows state) {
        Letter stripped = letters.strip(timer.channel().to(), timer.letter());
        if (stripped.bytes() < timer.letter().bytes()
                && !Move.isPaused(state, timer.channel().from())) {
            timer.with(stripped).store(state);
        }
    }

    private static void strip(FailedMessage failed, ErasedLetters letters, WritableRows state) {
        String shard = failed.message().channel().to();
        Letter stripped = letters.strip(shard, failed.message().letter());
        if (stripped.bytes() < failed.message().letter().bytes()
                && (failed.isSalvaged() || !Move.isPaused(state, shard))) {
            FailedMessages.rewrite(state, failed.with(stripped));
        }
    }
}
