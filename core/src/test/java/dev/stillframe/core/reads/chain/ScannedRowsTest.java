package dev.stillframe.core.reads.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.api.Row;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.store.RowSink;
import dev.stillframe.core.runtime.call.Code;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScannedRowsTest {
    private static final byte[] JAR = TestJars.service(
            "static final Table<Integer, String> NOTES = Table.of(\"notes\", Integer.class, String.class);");

    private final TableType table =
            Program.load(JAR, 1).services().getFirst().tables().getFirst();

    ScannedRowsTest() throws InvalidApplication {}

    @Test
    void twoThreadsCopyNoMoreThanReadsMayHoldTogether() {
        var memory = Memory.ofHeap(0);
        var first = new ScannedRows(memory);
        var second = new ScannedRows(memory);
        give(first, 1_200);
        give(second, 1_200);

        assertThat(first.handOver()).isTrue();
        assertThat(second.handOver()).isFalse();
        assertThat(second.bytes()).as("it has measured them all").isEqualTo(first.bytes());

        second.clear();
        give(second, 1_200);
        assertThat(second.handOver()).isTrue();
    }

    @Test
    void aChainThatHasNoRoomForItsRowsKeepsNone() {
        var memory = Memory.ofHeap(0);
        List<ChainState> chains = new ArrayList<>();
        List<Integer> kept = new ArrayList<>();
        for (int read = 0; read < 3; read++) {
            var terms = new Terms(1, 1, Trail.outside(""), new Budget(1, 1, 1));
            chains.add(new ChainState(terms, Extras.NONE, new Reservation(memory), () -> {}, () -> "shop.count"));
            var lookup = new Lookup(chains.getLast(), new Reading(0, Range.of(new byte[1])), true, 1 << 30, _ -> {});
            if (read < 2) {
                lookup.copy(sink -> give(sink, 1_200), 1, 0);
            } else {
                lookup.fill(Collections.nCopies(1_200, new Entry(new byte[1], new byte[10_000])), 1, 0);
            }
            kept.add(lookup.entries().size());
        }

        assertThat(kept).containsExactly(1_200, 0, 0);
        assertThat(chains.subList(1, 3)).allMatch(chain -> chain.refusal().code() == Code.OVERLOADED);
    }

    private static boolean give(RowSink sink, int rows) {
        byte[] value = new byte[10_000];
        for (int row = 0; row < rows; row++) {
            sink.row(value, 8, value, 0, value.length);
        }
        return true;
    }

    @ParameterizedTest(name = "{0} rows, every third of {1} characters")
    @CsvSource({"0, 0", "10, 5", "3000, 0", "100, 5000", "6, 100000"})
    void rowsKeepTheirOrderAndSizeWhetherOrNotTheyFitInTheBuffer(int count, int chars) {
        var scanned = new ScannedRows(Memory.ofHeap(Long.MAX_VALUE / 2));
        for (int use = 0; use < 2; use++) {
            scanned.clear();
            List<Row<Object, Object>> expected = new ArrayList<>();
            long bytes = 0;
            for (int id = 0; id < count; id++) {
                String note = id % 3 == 1 ? "x".repeat(chars) : "note " + use;
                Encoder key = new Encoder().i64(7);
                table.key().write(id, key);
                Encoder value = new Encoder().u8(0xFF);
                table.value().write(note, value);
                scanned.row(key.buffer(), key.size(), value.buffer(), 1, value.size() - 1);
                expected.add(new Row<>(id, note));
                bytes += key.size() + value.size() - 1;
            }
            assertThat(scanned.decode(table)).isEqualTo(expected);
            assertThat(scanned.count()).isEqualTo(count);
            assertThat(scanned.bytes()).isEqualTo(bytes);
        }
    }
}
