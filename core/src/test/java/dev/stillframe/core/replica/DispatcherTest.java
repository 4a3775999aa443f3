package dev.stillframe.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.frame.Confirmation;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Probe;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.link.Via;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What every leader gets from every other must cost no turn, or a block's cost would grow with the number of groups. */
class DispatcherTest {
    private static final int PEER = 1;
    private static final int THIRD = 2;

    private record Sent(int to, Tag first) {}

    private final List<Sent> sent = new ArrayList<>();
    private final Replica replica;
    private int clockReadings;

    DispatcherTest() throws IOException {
        var disk = new MemoryDisk();
        var host = new LoneHost(disk, 0) {
            @Override
            public long monotonicMicros() {
                clockReadings++;
                return super.monotonicMicros();
            }

            @Override
            public void send(int node, byte[] batch, int length) {
                sent.add(new Sent(node, new Decoder(batch, Long.BYTES, 1).oneOf(Tag.values())));
            }
        };
        Replica.format(disk);
        replica = Replica.start(
                new Settings(new Topology(3, 1), 0, Limits.DEFAULTS, new byte[32], new byte[32], 1 << 30), host);
        host.runUntil(replica, () -> replica.turn() > 1_000);
        sent.clear();
    }

    @Test
    void aProbeIsEchoedWithNoTurn() {
        assertThat(takesATurnFor(new Probe(false, 0, 1))).isFalse();
        assertThat(sent).containsExactly(new Sent(PEER, Tag.PROBE));
    }

    @Test
    void theEchoOfALinkThatWorksTakesNoTurn() {
        assertThat(takesATurnFor(new Probe(true, PEER, 1))).isFalse();
    }

    @Test
    void aMessageThatCameThroughAThirdNodeTakesATurnOnlyIfItWouldHaveAnyway() {
        assertThat(takesATurnFor(Via.of(THIRD, 0, new Probe(true, THIRD, 1)))).isFalse();
        assertThat(takesATurnFor(Via.of(THIRD, 0, new Confirmation(0, 0, 0)))).isTrue();
    }

    @Test
    void aMessageForAThirdNodeGoesOnAtOnce() {
        assertThat(takesATurnFor(Via.of(PEER, THIRD, new Confirmation(0, 0, 0))))
                .isTrue();
        assertThat(sent).contains(new Sent(THIRD, Tag.VIA));
    }

    /** A turn reads the clock more often than the look at whether one is needed. */
    private boolean takesATurnFor(LinkMessage message) {
        int withNone = clockReadingsAfterBatches();
        Encoder body = new Encoder();
        message.write(body);
        byte[] batch = new Encoder()
                .i64(0)
                .u8(message.tag().ordinal())
                .bytes(body.toBytes())
                .toBytes();
        replica.receive(PEER, batch, 0, batch.length);
        return clockReadingsAfterBatches() > withNone;
    }

    private int clockReadingsAfterBatches() {
        clockReadings = 0;
        var _ = replica.turnAfterBatches();
        return clockReadings;
    }
}
