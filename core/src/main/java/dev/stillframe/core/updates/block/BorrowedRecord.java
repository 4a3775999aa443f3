package dev.stillframe.core.updates.block;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.runtime.call.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All that one run has taken of what is {@link Borrowed}. It travels as the update's only answer, so that another replica can run it again. */
final class BorrowedRecord implements Borrowed {
    /** A row that is not here was absent, or was not read. So a scan of these finds what the first run's did. */
    final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    final NavigableMap<byte[], Title> titles = new TreeMap<>(Arrays::compareUnsigned);
    private final List<Long> idCounts = new ArrayList<>(0);

    /** An empty one, unless the answer is a record. */
    static BorrowedRecord of(@Nullable Result answer) {
        var record = new BorrowedRecord();
        if (answer instanceof Result.Value(byte[] bytes)) {
            var in = new Decoder(bytes);
            for (int left = in.count(); left > 0; left--) {
                record.rows.put(in.bytes(), in.bytes());
            }
            for (int left = in.count(); left > 0; left--) {
                record.titles.put(in.bytes(), new Title(in.below(Topology.MOST_GROUPS), in.i64(), in.i64()));
            }
            record.idCounts.addAll(in.list(Decoder::varint));
        }
        return record;
    }

    List<Result> toAnswers() {
        if (rows.isEmpty() && titles.isEmpty() && idCounts.isEmpty()) {
            return List.of();
        }
        Encoder out = new Encoder(128).varint(rows.size());
        rows.forEach((key, value) -> out.bytes(key).bytes(value));
        out.varint(titles.size());
        titles.forEach((key, title) ->
                out.bytes(key).varint(title.lender()).i64(title.number()).i64(title.stamp()));
        return List.of(new Result.Value(
                out.list(idCounts, (count, _) -> out.varint(count)).toBytes()));
    }

    @Override
    public byte @Nullable [] get(Shard shard, ServiceMethod reader, byte[] key) {
        return rows.get(key);
    }

    @Override
    public List<Entry> scan(Shard shard, Range range, long maxBytes) {
        return range.scan(rows, maxBytes);
    }

    @Override
    public @Nullable Title titleTo(Shard shard, byte[] key) {
        return titles.get(key);
    }

    @Override
    public boolean hasMissed() {
        return false;
    }

    @Override
    public List<Long> idCounts() {
        return idCounts;
    }
}
