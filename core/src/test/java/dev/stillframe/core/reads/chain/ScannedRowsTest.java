package dev.stillframe.core.reads.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.api.Row;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScannedRowsTest {
    private static final byte[] JAR = TestJars.service(
            "static final Table<Integer, String> NOTES = Table.of(\"notes\", Integer.class, String.class);");

    private final TableType table =
            Program.load(JAR, 1).services().getFirst().tables().getFirst();

    ScannedRowsTest() throws InvalidApplication {}

    @ParameterizedTest(name = "{0} rows, every third of {1} characters")
    @CsvSource({"0, 0", "10, 5", "3000, 0", "100, 5000", "6, 100000"})
    void rowsKeepTheirOrderAndSizeWhetherOrNotTheyFitInTheBuffer(int count, int chars) {
        var scanned = new ScannedRows();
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
