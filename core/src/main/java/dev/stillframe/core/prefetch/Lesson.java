package dev.stillframe.core.prefetch;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.catalog.Invocation;
import dev.stillframe.core.catalog.Shard;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that one call and its callees were seen to read. */
public final class Lesson {
    private static final int MOST_ROWS = 24;
    private static final int MOST_ROW_BYTES = 4 << 10;

    /** {@code value} is null if the row is absent or large. */
    record Row(Slot slot, Shard shard, Object key, byte[] keyBytes, byte @Nullable [] value) {}

    final Invocation call;
    final List<Row> rows = new ArrayList<>();
    private final Habit habit;

    Lesson(Habit habit, Invocation call) {
        this.habit = habit;
        this.call = call;
    }

    /** Hears of a row, perhaps again. {@code value} is empty if there is no such row. */
    public void read(Shard shard, TableType table, Object key, Encoder keyBytes, Decoder value) {
        if (rows.size() == MOST_ROWS || shard.placement() != call.shard().placement()) {
            return;
        }
        byte[] bytes = keyBytes.toBytes();
        int ordinal = 0;
        for (Row earlier : rows) {
            if (Arrays.equals(earlier.keyBytes(), bytes)) {
                return;
            }
            ordinal += earlier.slot().table() == table ? 1 : 0;
        }
        int length = value.remaining();
        byte[] kept = length == 0 || length > MOST_ROW_BYTES
                ? null
                : Arrays.copyOfRange(value.buffer(), value.position(), value.position() + length);
        rows.add(new Row(new Slot(table, ordinal), shard, key, bytes, kept));
    }

    /** Hears that the call has returned. */
    public void end() {
        habit.learn(this);
    }
}
