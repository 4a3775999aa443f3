package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Faults;
import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command asks each group at its own moment, so a shard that moves meanwhile can be in none of them. */
class TimersBesideMoveTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "demo", services = {Shop.class, Bank.class}) class Demo {}
            @Service(name = "shop") class Shop { @Exposed public static int one(Read cx) { return 1; } }
            @Service(name = "bank") class Bank {
                @Exposed public static long plan(Update cx, int cents) { return cx.sendAt(cx.now().plusSeconds(3600), Bank::pay, cents); }
                public static void pay(Update cx, int cents) {}
            }
            """);

    @TempDir
    Path dir;

    @Test
    void aCancellingThatSucceedsHasLeftNone() throws IOException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(3, 1), dir)) {
            cluster.admin().deploy(JAR, 1);
            cluster.succeed(0, "update/bank/plan", "1");
            cluster.succeed(0, "update/bank/plan", "2");
            cluster.admin().inject(1, Faults.delay(Map.of("g0-r0", 4_000)));

            var cancel = CompletableFuture.supplyAsync(
                    () -> Cli.run("timers", "cancel", "--all", "--cluster", dir), Thread::startVirtualThread);
            // Long enough for the other groups to answer, on most runs. Any order must pass.
            LockSupport.parkNanos(2_500_000_000L);
            var move = cluster.admin().request(1, "/v1/admin/move?to=2&group=1").POST(BodyPublishers.ofString("bank"));
            cluster.admin().send(1, move, TestCluster.PATIENCE);
            boolean succeeded = cancel.join().status() == 0;
            cluster.admin().inject(1, Faults.NONE);
            eventually(
                    "it has moved", () -> cluster.admin().status(2).shardsOf(2).contains("bank"));

            if (!succeeded) {
                eventually(
                        "a repeat succeeds",
                        () -> Cli.run("timers", "cancel", "--all", "--cluster", dir)
                                        .status()
                                == 0);
            }
            eventually(
                    "a list succeeds",
                    () -> Cli.run("timers", "list", "--cluster", dir).status() == 0);
            assertThat(Cli.run("timers", "list", "--cluster", dir).output()).doesNotContain("bank.pay");
        }
    }
}
