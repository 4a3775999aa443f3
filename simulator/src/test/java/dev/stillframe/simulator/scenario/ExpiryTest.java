package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows of a table that declares an expiry go when their time has come, and never before. */
class ExpiryTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Logins.class) class Shop {}
            @Service(name = "logins", shards = 2) class Logins {
                public record Session(String user, Instant seen) {}
                public record Id(int user, int device) {}
                public record Batch(@ShardKey int user, int devices, int ageMs) {}
                static final Table<Id, Session> SESSIONS = Table.of("sessions", Id.class, Session.class).shardedBy("user")%s;
                @Exposed public static void open(Update cx, Batch batch) {
                    for (int i = 0; i < batch.devices(); i++) {
                        cx.put(SESSIONS, new Id(batch.user(), i), new Session("u", batch.ageMs() < 0 ? null : cx.now().minusMillis(batch.ageMs())));
                    }
                }
                public static int here(Read cx, int unused) { return cx.scan(SESSIONS, null, null, 100_000).size(); }
                @Exposed public static int count(Read cx, @ShardKey int unused) {
                    return cx.askAll(Logins::here, 0).get().stream().mapToInt(n -> n).sum();
                }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE.formatted(".expiring(\"seen\", Duration.ofSeconds(10))"));

    @Test
    void eachRowGoesAfterItsOwnTimeAndOneWithNoTimeStays() {
        Stage stage = new Stage(JAR, 2);
        open(stage, 1, 3_000, 5_000);
        open(stage, 1, 100, 0);
        open(stage, 2, 7, -1);
        stage.runFor(4_500);
        assertThat(count(stage)).isEqualTo(3_007);
        stage.runFor(2_000);
        assertThat(count(stage)).isEqualTo(107);
        stage.runFor(5_000);
        assertThat(count(stage)).isEqualTo(7);
        assertThat(stage.count(Counter.ROWS_EXPIRED)).isEqualTo(3_000);
        stage.assertUnharmed();
    }

    @Test
    void aRowThatIsRenewedWhileItsDeleteIsUnderWayStays() {
        Stage stage = new Stage(JAR, 1);
        for (int laterMs = 940; laterMs < 1_020; laterMs += 3) {
            open(stage, 1, 1, 10_000);
            stage.runFor(laterMs);
            open(stage, 1, 1, 0);
            stage.runFor(200);
            assertThat(count(stage)).as("renewed after %d ms", laterMs).isOne();
        }
    }

    @Test
    void aLeaderWhoseWallClockIsAheadDeletesNothingEarly() {
        Stage stage = new Stage(JAR, 1);
        open(stage, 1, 5, 0);
        stage.cluster.awaitLeader(0).clocks().misset(3_600_000_000L);
        stage.runFor(9_000);
        assertThat(count(stage)).isEqualTo(5);
        stage.runFor(3_000);
        assertThat(count(stage)).isZero();
    }

    @Test
    void rowsThatWereStoredBeforeTheDeclarationOrByAnotherLeaderOrShardGoToo() {
        Stage stage = new Stage(TestJars.compile(SOURCE.formatted("")), 2);
        IntStream.range(0, 8).forEach(user -> open(stage, user, 10, user < 4 ? 60_000 : 0));
        stage.cluster.deploy(JAR, 1, Consent.toExpire("logins.sessions"));
        stage.runFor(500);
        assertThat(count(stage)).isEqualTo(40);
        stage.administer(0, 0, new Command.ReshardService("logins", 4)).body();
        stage.runFor(2_000);
        stage.administer(0, 0, new Command.MoveShard("logins-0", 1)).body();
        stage.runFor(1_000);
        stage.cluster.group(1).forEach(Machine::cutPower);
        stage.cluster.group(1).forEach(Machine::start);
        stage.cluster.awaitReady();
        assertThat(count(stage)).isEqualTo(40);
        stage.runFor(8_000);
        assertThat(count(stage)).isZero();
    }

    @Test
    void aFieldThatIsNoInstantIsRefused() {
        Stage stage = new Stage(JAR, 1);
        assertThat(stage.cluster.tryDeploy(
                        0, TestJars.compile(SOURCE.formatted(".expiring(\"user\", Duration.ZERO)")), 1))
                .asString()
                .contains("must be a record with an Instant of that name");
    }

    private static void open(Stage stage, int user, int devices, int ageMs) {
        stage.update(0, "logins.open", "{'user':%d,'devices':%d,'ageMs':%d}".formatted(user, devices, ageMs))
                .body();
    }

    private static int count(Stage stage) {
        return stage.read(0, "logins.count", 0).result().asInt();
    }
}
