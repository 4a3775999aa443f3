package dev.stillframe.core.group.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.random.RandomGenerator;

/** The arguments of a scan, to run on a tree and on its model. */
record RandomScan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
    static RandomScan draw(RandomGenerator random) {
        return new RandomScan(
                RandomRows.key(random),
                RandomRows.key(random),
                random.nextInt(80),
                random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(2_000),
                random.nextBoolean());
    }

    static RandomScan everything() {
        return new RandomScan(RandomRows.LOWEST, RandomRows.HIGHEST, Integer.MAX_VALUE, Long.MAX_VALUE, false);
    }

    List<String> on(Rows rows) {
        return RandomRows.hex(rows.scan(from, to, limit, maxBytes, backward));
    }

    List<String> on(NavigableMap<byte[], byte[]> model) {
        List<Entry> rows = new ArrayList<>();
        if (Arrays.compareUnsigned(from, to) < 0) {
            NavigableMap<byte[], byte[]> range = model.subMap(from, true, to, false);
            long bytes = 0;
            for (var row : (backward ? range.descendingMap() : range).entrySet()) {
                if (rows.size() == limit || bytes > maxBytes) {
                    break;
                }
                rows.add(new Entry(row.getKey(), row.getValue()));
                bytes += row.getKey().length + row.getValue().length;
            }
        }
        return RandomRows.hex(rows);
    }
}
