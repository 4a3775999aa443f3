package dev.stillframe.core.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.runtime.time.Hello;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private long clock;

    /** Otherwise a follower could hear from a leader that has just set its clock, and pick a frame with no clock. */
    @Test
    void aBatchCarriesTheClockOfTheMomentItLeaves() {
        Settings settings = new Settings(new Topology(1, 1), 0, Limits.DEFAULTS, new byte[32], new byte[32], 1 << 20);
        Outbox outbox = new Outbox(settings, null, () -> clock, new Counters());
        outbox.send(0, new Hello(1, 0));
        clock = 42;

        assertThat(new Decoder(outbox.pollOwn()).i64()).isEqualTo(42);
    }

    /** Otherwise a turn that answers every peer with large rows would hold all those answers at once. */
    @Test
    void aLargeBatchDoesNotWaitForTheEndOfTheTurn() {
        Settings settings = new Settings(new Topology(1, 3), 0, Limits.DEFAULTS, new byte[32], new byte[32], 1 << 20);
        Outbox outbox = new Outbox(settings, null, () -> clock, new Counters());

        outbox.send(0, Tag.FETCHED, new Encoder().raw(new byte[100_000]));
        assertThat(outbox.isOpen(0)).isTrue();

        outbox.send(0, Tag.FETCHED, new Encoder().raw(new byte[200_000]));
        assertThat(outbox.isOpen(0)).isFalse();
        assertThat(outbox.pollOwn()).hasSizeGreaterThan(300_000);
    }
}
