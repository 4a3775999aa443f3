package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second copy of an update gets the first one's reply, whatever has become of the shard or the code that ran it. */
class RetriesTest {
    private static final String SOURCE = """
            @Application(name = "bank", services = {Accounts.class, %s}) class Bank {}

            record Payment(@ShardKey int account, int cents) {
                Payment { if (cents > %d) { throw new IllegalArgumentException("too much"); } }
            }

            @Service(name = "accounts", shards = 2) class Accounts {
                static final Table<Integer, Integer> CENTS = Table.of("cents", Integer.class, Integer.class).shardedByKey();

                @Exposed public static int pay(Update cx, Payment payment) {
                    int cents = cents(cx, payment.account()) + payment.cents();
                    cx.put(CENTS, payment.account(), cents);
                    return cents;
                }

                @Exposed public static int open(Update cx, @ShardKey int account) {
                    if (cents(cx, account) > 0) { throw new Rejected("it is open"); }
                    return pay(cx, new Payment(account, 1));
                }

                @Exposed public static long next(Update cx) { return cx.newId(); }

                @Exposed public static int balance(Read cx, @ShardKey int account) { return cents(cx, account); }

                static int cents(Context cx, int account) { return cx.get(CENTS, account).orElse(0); }
                %s
            }

            @Service(name = "points") class Points { @Exposed public static long give(Update cx) { return cx.newId(); } }
            """;

    private static final byte[] OLD =
            TestJars.compile(SOURCE.formatted("", 100, "").replace("@Service(name = \"points\")", "//"));
    private static final byte[] NEW = TestJars.compile(SOURCE.formatted(
            "Points.class",
            1_000,
            "@Exposed public static int bonus(Update cx, @ShardKey int account) { throw new Rejected(\"none\"); }"));

    private Stage stage = new Stage(OLD, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAttemptRunsOnceThoughItsShardComesAndGoes(boolean opens) {
        stage = new Stage(OLD, 1);
        int door = (stage.cluster.awaitLeader(0).node() + 1) % 3;
        int operator = stage.cluster.awaitLeader(0).node();
        stage.cluster.network().add(LinkFault.cutOneWay(stage.cluster.nodes(node -> node != door), Set.of(door)));
        reshard(operator, 6);
        List<Stage.Reply> replies = new ArrayList<>();
        for (int account = 0; account < 12; account++) {
            replies.add(
                    opens
                            ? stage.startUpdate(door, "accounts.open", account, null)
                            : stage.startUpdate(door, "accounts.pay", payment(account, 1), null));
        }
        stage.runFor(50);
        reshard(operator, 3);
        stage.runFor(500);
        stage.cluster.network().heal();

        assertThat(replies).map(reply -> stage.await(reply).outcome()).containsOnly("1");
        assertThat(IntStream.range(0, 12))
                .map(account ->
                        stage.read(operator, "accounts.balance", account).outcome())
                .containsOnly("1");
    }

    @Test
    void aKeyedUpdateGetsItsFirstReplyThoughARollbackRefusesItsCall() {
        stage.cluster.deploy(NEW, 1);
        List<String> first = callTheNewVersion("first");
        assertThat(first).startsWith("500", "500", "rejected").doesNotContain("not_found");

        stage.cluster.deploy(OLD, 1);

        assertThat(callTheNewVersion("first")).isEqualTo(first);
        assertThat(callTheNewVersion("other")).containsExactly("bad_request", "bad_request", "not_found", "not_found");
        assertThat(outcome("accounts.pay", " " + payment(0, 500), "first 0")).isEqualTo("outcome_unknown");
        assertThat(stage.read(0, "accounts.balance", 0).outcome()).isEqualTo("500");
    }

    @Test
    void itIsNotDeniedWhileTheGroupThatRanItIsDown() {
        stage.cluster.deploy(NEW, 1);
        assertThat(outcome("accounts.pay", payment(1, 500), "key")).isEqualTo("500");
        stage.cluster.deploy(OLD, 1);
        stage.cluster.group(1).forEach(Machine::kill);

        assertThat(outcome("accounts.pay", payment(1, 500), "key")).isEqualTo("unavailable");
    }

    @Test
    void aKeyThatNamesItsShardFollowsTheHeirOfThatName() {
        reshard(0, 4);
        String first = outcome("accounts-3.next", "{}", "key");
        reshard(0, 2);
        assertThat(outcome("accounts-3.next", "{}", "key")).isEqualTo(first);

        stage.administer(0, 1, new Command.MoveShard("accounts-1", 0)).body();
        stage.runFor(2_000);
        assertThat(outcome("accounts-3.next", "{}", "key")).isEqualTo(first);
        Stage.Reply other = stage.await(stage.startUpdate(0, "accounts-1.next", "{}", "key"));
        assertThat(other.body().get("heights").has("g0")).isTrue();
        assertThat(other.outcome()).isNotEqualTo(first);

        reshard(0, 4);
        assertThat(outcome("accounts-3.next", "{}", "key")).isEqualTo(first);
        assertThat(outcome("accounts-5.next", "{}", "key")).isEqualTo("not_found");
    }

    @Test
    void aKeyThatNamesAServiceOfOneShardIsFoundAfterASplit() {
        stage = new Stage(OLD, 1);
        reshard(0, 1);
        long first = Long.parseLong(outcome("accounts.next", "{}", "key"));
        reshard(0, 2);

        assertThat(outcome("accounts.next", "{}", "key")).isEqualTo(String.valueOf(first));
        assertThat(outcome("accounts.next", "{}", "other")).isEqualTo("bad_request");
    }

    private List<String> callTheNewVersion(String key) {
        return List.of(
                outcome("accounts.pay", payment(0, 500), key + " 0"),
                outcome("accounts.pay", payment(1, 500), key + " 1"),
                outcome("accounts.bonus", "1", key + " 2"),
                outcome("points.give", "{}", key + " 3"));
    }

    private String outcome(String call, String argument, String key) {
        return stage.await(stage.startUpdate(1, call, argument, key)).outcome();
    }

    private void reshard(int node, int shards) {
        var command = new Command.ReshardService("accounts", shards);
        for (int round = 0;
                !stage.administer(node, 0, command).body().get("stage").asText().equals("done");
                round++) {
            assertThat(round).isLessThan(1_000);
            stage.runFor(10);
        }
        stage.runFor(300);
    }

    private static String payment(int account, int cents) {
        return "{'account':" + account + ",'cents':" + cents + "}";
    }
}
