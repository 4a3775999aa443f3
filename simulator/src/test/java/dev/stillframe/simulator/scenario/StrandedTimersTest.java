package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.across.backup.Restoration;
import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Release 0.2.0 has sent half of a shard's timers to one that it had merged away. The other half are due as well. */
class StrandedTimersTest {
    private static final int TIMERS = 8_000;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "clocks", services = {Clock.class, Box.class}) class Clocks {}
            @Service(name = "clock") class Clock {}
            @Service(name = "box", shards = 2) class Box {
                static final Table<String, Integer> SEEN = Table.of("seen", String.class, Integer.class).perShard();
                public static void tick(Update cx, @ShardKey int number) {
                    int count = cx.get(SEEN, "all").orElse(0);
                    cx.put(SEEN, "all", count + 1);
                    if (number != count) { cx.put(SEEN, "misplaced", cx.get(SEEN, "misplaced").orElse(0) + 1); }
                }
                @Exposed public static int seen(Read cx, String what) { return cx.get(SEEN, what).orElse(0); }
            }
            """);

    @Test
    void theyRunBeforeTheirSendersLaterTimers() throws Exception {
        var cluster = new SimulatedCluster(new Topology(1, 1), Limits.DEFAULTS, 256 << 20, 1);
        cluster.machine(0).drive().insert(new MemoryDisk());
        Replica.format(cluster.machine(0).drive(), stranded());
        cluster.machine(0).start();
        cluster.awaitReady();
        var stage = new Stage(cluster);

        stage.awaitOutcome(0, "box-0.seen", "'all'", String.valueOf(TIMERS));

        assertThat(stage.read(0, "box-0.seen", "'misplaced'").outcome()).isEqualTo("0");
    }

    private static Checkpoint stranded() throws InvalidApplication {
        Checkpoint deployed = Founding.checkpointOf(
                new Stage(JAR, 1).cluster.machine(0).replica().founding());
        Header header = AppliedBlock.of(deployed).header();
        Draft state = deployed.state().edit();
        Homes merged = Homes.NONE.with("box", new Homes.Count(1, 1)).with("box-0", new Homes.Home(0, 1));
        state.put(
                Deployment.key(),
                new Deployment(Deployment.of(state.get(Deployment.key())).releases(), merged).toBytes());
        Codec argument = Program.load(JAR, 1).service("box").method("tick").argument();
        var channel = new Channel("clock", "box-1");
        for (int number = 0; number < TIMERS; number++) {
            var letter = new Letter("clock", "tick", argument.toBytes(number), null, new byte[0], null);
            if (number < TIMERS / 2) {
                channel.post(state, letter, null, 0, new Channel.Origin(0, header.stamp(), 0));
            } else {
                new Timer(channel, number, number, 0, letter, OptionalLong.empty(), true, false, OptionalLong.empty())
                        .store(state);
            }
        }
        return new Restoration(header.stamp(), List.of(header), new Random(1))
                .firstCheckpoint(AppliedBlock.base(header, state.commit()));
    }
}
