package dev.stillframe.core.group.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlayTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void readsAsADraftWithTheSameWritesWouldAndItsChangesMakeTheSameRows(long seed) {
        var random = new SplittableRandom(seed);
        Draft first = Snapshot.EMPTY.edit();
        for (int i = 0; i < 150; i++) {
            first.put(key(random), new byte[random.nextInt(40)]);
        }
        Snapshot base = first.commit();
        Draft model = base.edit();
        var overlay = new Overlay(base);

        for (int i = 0; i < 400; i++) {
            byte[] key = key(random);
            byte[] value = random.nextInt(3) == 0 ? new byte[random.nextInt(40)] : null;
            for (WritableRows rows : List.of(model, overlay)) {
                if (value == null) {
                    rows.delete(key);
                } else {
                    rows.put(key, value);
                }
            }
            var range = new Range(key(random), key(random), 1 + random.nextInt(30), random.nextBoolean());
            long maxBytes = random.nextInt(600);
            assertThat(text(range.scan(overlay, maxBytes))).isEqualTo(text(range.scan(model, maxBytes)));
            assertThat(overlay.get(range.from())).isEqualTo(model.get(range.from()));
        }

        Draft applied = base.edit();
        Changes.read(new Decoder(overlay.changes(_ -> true).write(new Encoder()).toBytes()))
                .applyTo(applied);
        var all = new Range(new byte[0], new byte[] {-1}, Integer.MAX_VALUE, false);
        assertThat(text(all.scan(applied, Long.MAX_VALUE))).isEqualTo(text(all.scan(model, Long.MAX_VALUE)));
    }

    private static byte[] key(SplittableRandom random) {
        return new byte[] {(byte) random.nextInt(200)};
    }

    private static List<String> text(List<Entry> rows) {
        return rows.stream().map(row -> row.key()[0] + "=" + row.value().length).toList();
    }
}
