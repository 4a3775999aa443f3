package dev.stillframe.core.reads.proof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttestTest {
    @Test
    void itReservesWhatItTakesOnALink() {
        List<Range> ranges = IntStream.range(0, 100)
                .mapToObj(
                        id -> Range.of(new Encoder().raw(new byte[900]).i32(id).toBytes()))
                .toList();
        Attest attest = Attest.of(1, 1, ranges);
        Encoder out = new Encoder();
        attest.write(out);

        assertThat(attest.bytes()).isBetween((long) out.size(), out.size() * 21L / 20);
    }
}
