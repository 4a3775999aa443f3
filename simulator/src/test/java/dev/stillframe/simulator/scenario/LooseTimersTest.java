package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.api.Test;

/** Whether a split may take a timer along depends on the version that set it, not on the one that runs. */
class LooseTimersTest {
    private static final String DECLARED = ".shardedByKey()";
    private static final String KEEP = "cx.put(HOLDS, id, cx.sendAt(cx.now().plusSeconds(20), Bills::lapse, id));";
    private static final String DROP = "cx.sendAt(cx.now().plusSeconds(20), Bills::lapse, id);";
    private static final String RETURN = "return cx.sendAt(cx.now().plusSeconds(20), Bills::lapse, 1);";

    @Test
    void oneFromBeforeItsTableHadAShardKeyIsWaitedFor() {
        var stage = new Stage(jar(".perShard()", KEEP, "return 0;"), 1);
        stage.update(0, "bills.hold", 7).result();
        stage.cluster.deploy(jar(DECLARED, KEEP, "return 0;"), 1);

        assertThat(RowOwnerTest.split(stage)).contains("before all its tables had a shard key");

        stage.runFor(21_000);
        stage.update(0, "bills.hold", 7).result();
        assertThat(RowOwnerTest.split(stage)).isEqualTo("done");
    }

    @Test
    void butNotIfItsIdWasDropped() {
        var stage = new Stage(jar(".perShard()", DROP, "return 0;"), 1);
        stage.update(0, "bills.hold", 7).result();
        stage.cluster.deploy(jar(DECLARED, KEEP, "return 0;"), 1);

        assertThat(RowOwnerTest.split(stage)).isEqualTo("done");
    }

    @Test
    void oneWithNoShardKeyIsWaitedForThoughOnlyALaterVersionMightCancelIt() {
        var stage = new Stage(jar(DECLARED, DROP, RETURN), 1);
        stage.update(0, "bills-0.sweep", "{}").result();
        stage.cluster.deploy(jar(DECLARED, DROP, "return 0;"), 1);

        assertThat(RowOwnerTest.split(stage)).contains("set with no shard key");
    }

    private static byte[] jar(String declaration, String hold, String sweep) {
        return TestJars.compile("""
                @Application(name = "shop", services = Bills.class) @Service(name = "bills", shards = 2) class Bills {
                    static final Table<Integer, Long> HOLDS = Table.of("holds", Integer.class, Long.class)%s;
                    @Exposed public static void hold(Update cx, @ShardKey int id) { %s }
                    @Exposed public static long sweep(Update cx) { %s }
                    public static void lapse(Update cx, @ShardKey int id) {}
                }
                """.formatted(declaration, hold, sweep));
    }
}
