package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An idempotency key from before cluster version 3 names neither its shard key nor its method, and still runs its update once. */
class OldKeysTest {
    private static final String SOURCE = """
            @Application(name = "bank", services = Accounts.class) class Bank {}
            record Payment(@ShardKey int account, int cents) {
                Payment { if (cents > %d) { throw new IllegalArgumentException("too much"); } }
            }
            @Service(name = "accounts", shards = 2) class Accounts {
                @Exposed public static long pay(Update cx, Payment payment) { return cx.newId(); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE.formatted(1_000));
    private static final long HEAP_BYTES = 32 << 20;
    private static final Limits SMALL_ROOM =
            Limits.DEFAULTS.with(Limit.IDEMPOTENCY_HEAP_PERCENT, 1).with(Limit.IDEMPOTENCY_MS, 30_000);
    private static final int KEYS = 1_500;

    private Stage stage;

    @Test
    void itServesOnlyItsOwnCall() {
        stage = new FirstRelease(JAR, 1)
                .update("accounts.pay", payment(1, 5), "old")
                .start();
        String fresh = outcome(payment(1, 5), "new");
        String first = outcome(payment(1, 5), "old");

        assertThat(Long.parseLong(first)).isLessThan(Long.parseLong(fresh));
        assertThat(outcome(" " + payment(1, 5), "old")).isEqualTo(first);
        assertThat(outcome(payment(1, 6), "old")).isEqualTo("bad_request");
        stage.assertUnharmed();
    }

    @Test
    void itIsNotDeniedByCodeThatRefusesItsArgument() {
        List<String> ids = startWithKeys(2, 8);
        stage.cluster.deploy(TestJars.compile(SOURCE.formatted(100)), 1);

        assertThat(retries(8)).isEqualTo(ids);
        assertThat(outcome(" " + payment(1, 500), "key 1")).isEqualTo("outcome_unknown");
    }

    @Test
    void aSplitIsRefusedWhileTheirCopiesWouldNotFit() {
        List<String> ids = startWithKeys(1, KEYS);

        assertThat(shardsAfterAskingFor(32)).isEqualTo(2);
        assertThat(outcome(payment(0, 1), "another")).containsOnlyDigits();
        assertThat(shardsAfterAskingFor(4)).isEqualTo(4);
        assertThat(retries(KEYS)).isEqualTo(ids);
        stage.runFor(30_000);
        assertThat(shardsAfterAskingFor(32)).isEqualTo(32);
    }

    @Test
    void soIsAMerge() {
        List<String> ids = startWithKeys(1, KEYS);
        assertThat(shardsAfterAskingFor(6)).isEqualTo(6);

        assertThat(shardsAfterAskingFor(1)).isEqualTo(6);
        assertThat(outcome(payment(0, 1), "another")).containsOnlyDigits();
        assertThat(retries(KEYS)).isEqualTo(ids);
        stage.runFor(30_000);
        assertThat(shardsAfterAskingFor(1)).isEqualTo(1);
    }

    /** Returns their replies. */
    private List<String> startWithKeys(int groups, int keys) {
        var old = new FirstRelease(JAR, new Topology(groups, 3), SMALL_ROOM, HEAP_BYTES, 1);
        IntStream.range(0, keys).forEach(n -> old.update("accounts.pay", payment(n, 500), "key " + n));
        stage = old.start();
        List<String> ids = retries(keys);
        assertThat(ids).doesNotHaveDuplicates().allMatch(id -> id.matches("\\d+"));
        return ids;
    }

    private List<String> retries(int keys) {
        List<Stage.Reply> replies = IntStream.range(0, keys)
                .mapToObj(n -> stage.startUpdate(0, "accounts.pay", payment(n, 500), "key " + n))
                .toList();
        return replies.stream().map(reply -> stage.await(reply).outcome()).toList();
    }

    private int shardsAfterAskingFor(int shards) {
        stage.administer(0, 0, new Command.ReshardService("accounts", shards));
        stage.runFor(5_000);
        return stage.cluster.machine(0).replica().catalog().service("accounts").size();
    }

    private String outcome(String payment, String key) {
        return stage.await(stage.startUpdate(0, "accounts.pay", payment, key)).outcome();
    }

    private static String payment(int account, int cents) {
        return "{'account':" + account + ",'cents':" + cents + "}";
    }
}
