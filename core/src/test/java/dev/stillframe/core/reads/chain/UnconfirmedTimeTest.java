package dev.stillframe.core.reads.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.codec.Version5;
import dev.stillframe.core.group.ledger.Skew;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class UnconfirmedTimeTest {
    private static final byte[] ROW = Skew.NONE.vouchedUpTo(1).toBytes();

    @Test
    void onlyTheProofOfAnEarlierReleaseIsToldIt() {
        assertThat(ReadRun.timeOf(new Decoder(ROW), 7_000_000)).isNull();
        assertThat(Version5.rerun(() -> ReadRun.timeOf(new Decoder(ROW), 7_000_000)))
                .isEqualTo(Instant.ofEpochSecond(7));
    }
}
