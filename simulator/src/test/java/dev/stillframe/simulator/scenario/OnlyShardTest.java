package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call with neither a shard key nor a shard's name gets all of its service's rows or none, also while that is split. */
class OnlyShardTest {
    private static final String SOURCE = """
            @Application(name = "bank", services = {Accounts.class, Desk.class}) class Bank {}
            @Service(name = "accounts", shards = 2) class Accounts {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void open(Update cx, @ShardKey int id) { cx.put(ALL, id, 0); }
                @Exposed public static int pay(Update cx, int cents) {
                    var all = cx.scan(ALL, null, null, 99);
                    all.forEach(row -> cx.put(ALL, row.key(), row.value() + cents));
                    return all.size();
                }
                @Exposed public static long having(Read cx, int cents) {
                    return cx.scan(ALL, null, null, 99).stream().filter(row -> row.value() >= cents).count();
                }
                /*b public static void bonus(Update cx, int cents) { pay(cx, cents); } b*/
                /*b public static void gift(Update cx, @ShardKey Integer id) { pay(cx, 1); } b*/
            }
            @Service(name = "desk") class Desk {
                /*b @Exposed public static void bonus(Update cx) { cx.sendAt(cx.now().plusSeconds(10), Accounts::bonus, 1); } b*/
                /*b @Exposed public static void gift(Update cx) { cx.sendAt(cx.now().plusSeconds(10), Accounts::gift, (Integer) null); } b*/
                @Atomic @Exposed public static int pay(Update cx, int cents) { return cx.update(Accounts::pay, cents); }
                @Exposed public static long having(Read cx, int cents) { return cx.call(Accounts::having, cents); }
                @Exposed public static long paid(Read cx) { return cx.askAll(Accounts::having, 1).get().stream().mapToLong(n -> n).sum(); }
            }
            """;
    private static final byte[] PLAIN = TestJars.compile(SOURCE);
    private static final byte[] WITH_BONUS =
            TestJars.compile(SOURCE.replace("/*b", "").replace("b*/", ""));
    private static final Command SPLIT = new Command.ReshardService("accounts", 4);

    private final Stage stage = new Stage(PLAIN, 3);

    OnlyShardTest() {
        stage.cluster.deploy(WITH_BONUS, 1);
        for (int id = 0; id < 20; id++) {
            stage.update(0, "accounts.open", id).result();
        }
        stage.administer(0, 1, new Command.MoveShard("accounts-1", 0)).body();
        stage.runFor(2_000);
        stage.reshard(0, "accounts", 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"accounts", "desk"})
    void updatesAndReadsThatMeetTheSplitAreWholeOrRefused(String service) {
        List<Stage.Reply> replies = new ArrayList<>();
        splitAmid(node -> {
            replies.add(stage.startUpdate(node, service + ".pay", 1, null));
            replies.add(stage.startRead(node, service + ".having", 0));
        });
        assertThat(replies)
                .map(reply -> stage.await(reply).outcome())
                .contains("20")
                .endsWith(service.equals("desk") ? "service_error" : "bad_request")
                .filteredOn(outcome -> outcome.matches("\\d+"))
                .containsOnly("20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bonus", "gift"})
    void anotherGroupsTimerBlocksTheSplitUntilItHasRun(String handler) {
        stage.update(0, "desk." + handler, "{}").result();
        stage.cluster.await("the refusal", () -> {
            Stage.Reply reply = stage.administer(0, 0, SPLIT);
            return (reply.code().equals("ok") ? reply.body().toString() : reply.message())
                    .contains("timers wait for accounts." + handler);
        });
        stage.runFor(10_000);
        stage.awaitOutcome(0, "desk.paid", "{}", "20");
        stage.reshard(0, "accounts", 4);
    }

    @Test
    void noSuchTimerIsSetBehindTheLastLook() {
        stage.cluster.administer(0, 0, SPLIT, _ -> {});
        Machine desk = stage.cluster.awaitLeader(2);
        stage.cluster.await(
                "the pause", () -> desk.replica().status().warnings().toString().contains("takes no updates"));
        assertThat(stage.update(desk.node(), "desk.bonus", "{}").code()).isEqualTo("service_error");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bonus", "gift"})
    void oneWhoseHandlerWasAwayDuringTheSplitFails(String handler) {
        stage.update(0, "desk." + handler, "{}").result();
        stage.cluster.deploy(PLAIN, 1);
        stage.reshard(0, "accounts", 4);
        stage.cluster.deploy(WITH_BONUS, 1);
        stage.runFor(11_000);
        assertThat(stage.read(0, "desk.paid", "{}").outcome()).isEqualTo("0");
        assertThat(stage.count(Counter.MESSAGES_FAILED)).isOne();
    }

    private void splitAmid(IntConsumer calls) {
        stage.cluster.administer(0, 0, SPLIT, _ -> {});
        for (int call = 0; call < 400; call++) {
            calls.accept(call % 9);
            stage.runFor(5);
        }
    }
}
