package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import org.junit.jupiter.api.Test;

/** A timer of release 0.2.0 does not know its setter's shard key, so a split could not keep it in order with newer ones. */
class OldTimersTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Bills.class, Mailer.class}) class Shop {}

            @Service(name = "bills", shards = 2) class Bills {
                @Exposed public static void remind(Update cx, @ShardKey String tenant) { cx.sendAt(cx.now().plusSeconds(20), Mailer::send, tenant); }
                @Exposed public static void sweep(Update cx, String tenant) { cx.sendAt(cx.now().plusSeconds(900), Mailer::send, tenant); }
                @Exposed public static void later(Update cx, @ShardKey String tenant) { cx.sendAt(cx.now().plusSeconds(900), Bills::expire, tenant); }
                public static void expire(Update cx, @ShardKey String tenant) {}
            }

            @Service(name = "mailer") class Mailer {
                public static void send(Update cx, String tenant) {}
            }
            """);

    @Test
    void aSplitWaitsOnlyForOldTimersToOtherShards() {
        Stage stage = new FirstRelease(JAR, 2)
                .update("bills.later", "'ann'", null)
                .update("bills.remind", "'ann'", null)
                .start();
        assertThat(stage.update(0, "bills-0.sweep", "'bob'").code()).isEqualTo("ok");

        assertThat(RowOwnerTest.split(stage)).contains("timers from before `stillframe upgrade`");

        stage.runFor(20_000);
        assertThat(RowOwnerTest.split(stage)).isEqualTo("done");
    }

    @Test
    void orForAllIfAnotherVersionMayHaveKeptTheirIds() {
        String source = """
                @Application(name = "shop", services = Bills.class) @Service(name = "bills", shards = 2) class Bills {
                    @Exposed public static long later(Update cx, @ShardKey String tenant) { %s }
                    public static void expire(Update cx, @ShardKey String tenant) {}
                }
                """;
        byte[] keeping = TestJars.compile(
                source.formatted("return cx.sendAt(cx.now().plusSeconds(20), Bills::expire, tenant);"));
        Stage stage = new FirstRelease(keeping, 2)
                .update("bills.later", "'ann'", null)
                .start();
        stage.cluster.deploy(TestJars.compile(source.formatted("return 0;")), 1);

        assertThat(RowOwnerTest.split(stage)).contains("timers from before `stillframe upgrade`");

        stage.runFor(20_000);
        assertThat(RowOwnerTest.split(stage)).isEqualTo("done");
    }

    /** Each group counts its own ids, so a merge could put a new timer before the old ones, where no search would find them. */
    @Test
    void aMergeDoesNotHideOldTimersFromALaterSplit() {
        Stage stage =
                new FirstRelease(JAR, 2).update("bills-1.sweep", "'ann'", null).start();
        assertThat(stage.update(0, "bills-0.sweep", "'bob'").code()).isEqualTo("ok");
        stage.administer(0, 1, new Command.MoveShard("bills-1", 0)).body();
        stage.runFor(2_000);
        stage.administer(0, 0, new Command.ReshardService("bills", 1));
        stage.runFor(10_000);

        assertThat(RowOwnerTest.split(stage)).contains("timers from before `stillframe upgrade`");
    }
}
