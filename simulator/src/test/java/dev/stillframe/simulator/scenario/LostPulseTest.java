package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.certify.Mark;
import dev.stillframe.core.group.certify.Pulse;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** A group's disks have gone back, and one pulse from the history that they forgot is still on its way. */
class LostPulseTest {
    private static final byte[] JAR = TestJars.service("@Exposed public static void touch(Update cx, int key) {}");

    @Test
    void p8TheFollowerThatGetsItGoesOnCertifying() {
        var stage = new Stage(JAR, 1);
        Machine leader = stage.cluster.awaitLeader(0);
        Machine follower = stage.cluster.machine((leader.node() + 1) % 3);
        var pulse = new Encoder();
        new Pulse(Raft.TERMS_IN_ERA + 4, new Mark(1, 1, new byte[32]), 0, 1, false, 0, 0, 0).write(pulse);
        byte[] batch = new Encoder()
                .i64(0)
                .u8(Tag.PULSE.ordinal())
                .bytes(pulse.toBytes())
                .toBytes();

        follower.replica().receive(leader.node(), batch, 0, batch.length);
        stage.update(leader.node(), "shop.touch", 1).body();
        long height = leader.replica().status().height();
        stage.runFor(3_000);

        assertThat(follower.replica().status().height()).isGreaterThanOrEqualTo(height);
        assertThat(follower.replica().status().ready()).isTrue();
    }
}
