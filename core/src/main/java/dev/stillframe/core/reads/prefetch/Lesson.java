package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that one call and its callees were seen to read. */
public final class Lesson {
    private static final int MOST_ROWS = 24;
    private static final int MOST_ROW_BYTES = 4 << 10;

    /** A row, or the start of a range. {@code value} is null unless it is a small row that exists. */
    record Row(Slot slot, Shard shard, byte[] key, byte @Nullable [] value) {}

    final Invocation call;
    final List<Row> rows = new ArrayList<>();
    private final Habit habit;

    Lesson(Habit habit, Invocation call) {
        this.habit = habit;
        this.call = call;
    }

    /** Hears of a row, perhaps again. {@code value} is empty if there is no such row. */
    public void read(Shard shard, TableType table, Encoder key, Decoder value) {
        int length = value.remaining();
        byte[] kept = length == 0 || length > MOST_ROW_BYTES
                ? null
                : Arrays.copyOfRange(value.buffer(), value.position(), value.position() + length);
        add(shard, new Sought.Rows(table), false, key.toBytes(), kept);
    }

    /** Hears of a scan. One that runs backward begins at no key that a clue could give. */
    public void scanned(Shard shard, TableType table, Range range) {
        if (!range.backward()) {
            add(shard, new Sought.Rows(table), true, range.from(), null);
        }
    }

    /** Hears that a call's result was looked for among those that are kept. */
    public void recalled(Shard shard, ServiceMethod method, Encoder key) {
        add(shard, new Sought.Results(method), false, key.toBytes(), null);
    }

    private void add(Shard shard, Sought sought, boolean scans, byte[] key, byte @Nullable [] value) {
        if (rows.size() == MOST_ROWS
                || shard.placement() != call.shard().placement()
                || rows.stream().anyMatch(earlier -> Arrays.equals(earlier.key(), key))) {
            return;
        }
        long ordinal = rows.stream()
                .filter(earlier -> earlier.slot().sought().equals(sought))
                .count();
        rows.add(new Row(new Slot(sought, (int) ordinal, scans), shard, key, value));
    }

    /** Hears that the call has returned. */
    public void end() {
        habit.learn(this);
    }
}
