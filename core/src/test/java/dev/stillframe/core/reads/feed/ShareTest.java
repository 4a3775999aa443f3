package dev.stillframe.core.reads.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.store.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareTest {
    private static final long ROOM_BYTES = 1_000_000;

    private final Store store = new Store(1 << 20, 1 << 20);
    private long lastId = Long.MIN_VALUE;

    @Test
    void aTableThatIsSeldomReadLeavesItsRoomToTheHotRowsOfOneThatDoesNotFit() {
        Holding busy = table(500_000, 50_000, false);
        Holding large = table(5_000_000, 50_000, false);
        Holding seldom = table(200_000, 1_000, false);
        Holding scanned = table(200_000, 200, true);
        Holding small = table(10_000, 1, false);

        assertThat(Share.choose(List.of(busy, large, seldom, scanned, small), ROOM_BYTES, true, 0))
                .containsExactlyInAnyOrder(busy, scanned, small);
        assertThat(Share.choose(List.of(busy, seldom, scanned, small), ROOM_BYTES, true, 0))
                .contains(seldom);
    }

    private Holding table(long bytes, int reads, boolean scans) {
        GroupRows rows = store.group(0);
        Table table = rows.table(++lastId);
        byte[] key = Table.prefixOf(table.id());
        Cursor cursor = store.cursor();
        for (int read = 0; read < reads; read++) {
            if (scans) {
                cursor.scan(0, new Range(key, table.end(), 1, false), 0, 1);
            } else {
                cursor.find(0, key, key.length, 0);
            }
        }
        Holding holding = new Holding(null, rows, table);
        holding.listedBytes = bytes;
        holding.count(0, 0);
        return holding;
    }
}
