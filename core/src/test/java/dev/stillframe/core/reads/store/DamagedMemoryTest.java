package dev.stillframe.core.reads.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Range;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that has changed in memory is never copied, since it would get a sound checksum in a file, and so outlive a restart. */
class DamagedMemoryTest {
    private static final byte[] KEY = StoreModel.key(0, 1);

    private final ManualScratchFile file = new ManualScratchFile(4096, Long.MAX_VALUE);
    private final StoreModel model = new StoreModel(4 << 20, 1, 1, file);
    private final Table table = model.group.table(StoreModel.TABLES[0]);

    DamagedMemoryTest() {
        model.fillAll();
        var rows = new Changes.Builder();
        for (int number = 0; number < 1000; number++) {
            rows.put(StoreModel.key(0, 2 * number + 1), new byte[8]);
        }
        model.group.apply(20, rows.build());
        model.group.forgetBefore(20);
    }

    @Test
    void noBitOfALeafCanChangeOnItsWayToTheKeptRows() {
        int cell = seek().cell();
        for (int bit = 0, bits = 8 * seek().leaf.sizeBytes(); bit < bits; bit++) {
            flip(cell, bit);
            assertThatThrownBy(() -> new Excerpt(model.store, table, table.prefix()), "bit %d", bit)
                    .isInstanceOf(RuntimeException.class);
            flip(cell, bit);
            var _ = new Excerpt(model.store, table, table.prefix());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void norDoesAChangeOfItsNeighbourMakeARowLookSound(int newOrOldRow) {
        damageLastValue();
        var change = new Changes.Builder();
        change.put(StoreModel.key(0, newOrOldRow), new byte[8]);

        assertThatThrownBy(() -> model.group.apply(30, change.build())).hasMessageContaining("damaged in memory");
    }

    @Test
    void norDoesAPage() {
        damageLastValue();

        assertThatThrownBy(() -> new Pager(model.store).send(new LeafRun(model.store, model.group, table.whole, KEY)))
                .hasMessageContaining("damaged in memory");
    }

    @Test
    void norIsSuchARowServedFromItsLeaf() {
        damageLastValue();
        Cursor cursor = model.store.cursor();
        int group = model.group.number;

        assertThatThrownBy(() -> cursor.find(group, KEY, KEY.length, 20)).hasMessageContaining("damaged in memory");
        assertThatThrownBy(() -> cursor.scan(group, new Range(KEY, StoreModel.key(0, 99), 10, false), 20, 1 << 20))
                .hasMessageContaining("damaged in memory");
    }

    private void damageLastValue() {
        Position at = seek();
        flip(at.cell(), 8 * at.leaf.sizeBytes() - 1);
    }

    private Position seek() {
        var at = new Position(model.store.cells);
        at.seek(table.whole, KEY, KEY.length, model.store.cells.generation());
        return at;
    }

    private void flip(int cell, int bit) {
        MemorySegment memory = model.store.cells.memory();
        long offset = Cells.offsetOf(cell) + bit / 8;
        memory.set(ValueLayout.JAVA_BYTE, offset, (byte) (memory.get(ValueLayout.JAVA_BYTE, offset) ^ 1 << bit % 8));
    }
}
