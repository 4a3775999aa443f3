package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups lose the handling of messages and a resharding, after which the messages' queues cannot deliver them. */
class SalvagedMailTest {
    private static final int ACCOUNTS = 32;
    private static final String DOUBT = "it may have run already";
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Bank.class, Till.class, Rates.class}) class Shop {}
            @Service(name = "bank", shards = 2) class Bank {
                static final Table<Integer, Integer> COINS = Table.of("coins", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void pay(Update cx, @ShardKey int key) { cx.send(Bank::credit, (key + 1) % 32); }
                @Exposed public static void spend(Update cx, @ShardKey int key) { cx.send(Till::credit, key); }
                @Exposed public static void ask(Update cx, @ShardKey int key) { cx.send(Till::slow, key, Bank::heard, key); }
                @Exposed public static void ping(Update cx, @ShardKey int key) { cx.send(Till::quick, key, Bank::heard, key); }
                public static void heard(Update cx, int key, Outcome<Integer> outcome) { credit(cx, key); }
                public static int credit(Update cx, @ShardKey int key) { cx.put(COINS, key, cx.get(COINS, key).orElse(0) + cx.call(Rates::rate, 0)); return 1; }
                @Exposed public static int get(Read cx, @ShardKey int key) { return cx.get(COINS, key).orElse(0); }
            }
            @Service(name = "till") class Till {
                static final Table<Integer, Integer> COINS = Table.of("coins", Integer.class, Integer.class);
                @Exposed public static void pay(Update cx, int key) { cx.send(Bank::credit, key); }
                @Exposed public static void ask(Update cx, int key) { cx.send(Bank::credit, key, Till::heard, key); }
                public static void heard(Update cx, int key, Outcome<Integer> outcome) {}
                public static int slow(Update cx, int key) { return cx.call(Rates::rate, 0); }
                @Exposed public static void plan(Update cx, int each) {
                    cx.sendAt(cx.now().plusSeconds(8), Till::credit, 0);
                    for (int n = 0; n < 16 * each; n++) { cx.sendAt(cx.now().plusSeconds(8), Bank::credit, n % 16); }
                    cx.sendAt(cx.now().plusSeconds(86_400), Bank::credit, 16);
                }
                public static int quick(Update cx, int key) { return 1; }
                public static void credit(Update cx, int key) { cx.put(COINS, key, cx.get(COINS, key).orElse(0) + cx.call(Rates::rate, 0)); }
                @Exposed public static int get(Read cx, int key) { return cx.get(COINS, key).orElse(0); }
            }
            @Service(name = "rates") class Rates {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class);
                @Exposed public static void set(Update cx, int rate) { cx.put(ALL, 0, rate); }
                @Exposed public static void unset(Update cx, int key) { cx.delete(ALL, key); }
                public static int rate(Read cx, int key) { return cx.get(ALL, key).orElseThrow(); }
            }
            """);

    private final Stage stage = new Stage(JAR, 3);
    private final SimulatedCluster cluster = stage.cluster;

    @ParameterizedTest
    @CsvSource({
        "bank.spend, till, 1, 1",
        "till.pay, bank, 1, 1",
        "till.pay, bank, 0, 1",
        "bank.ping, bank, 1, 1",
        "bank.ping, bank, 0, 4",
        "bank.ping, bank, 1, 4",
        "bank.ask, till, 1, 4",
        "till.ask, bank, 0, 4",
        "till.ask, bank, 1, 4"
    })
    void aMessageThatCannotGoOnIsKeptAndARetryRunsItOnce(String call, String receiver, int tillGroup, int shards) {
        sendAndReshard(call, tillGroup, false, shards);
        loseUpTo(tillGroup);

        int notRun = Collections.frequency(coins(receiver), 0);
        assertThat(causes()).isNotEmpty().hasSize(notRun).allMatch(cause -> cause.startsWith(DOUBT));
        retryAll();

        assertThat(causes()).isEmpty();
        // The handler of bank.ask writes nothing.
        assertThat(coins(receiver)).containsOnly(call.equals("bank.ask") ? 0 : 1);
        stage.assertUnharmed();
    }

    @Test
    void anotherServicesMessagesFollowTheirKeysAfterASplit() {
        sendAndReshard("till.pay", 1, false, 4);
        loseUpTo(1);

        assertThat(causes()).isEmpty();
        assertThat(coins("bank")).containsOnly(1);
    }

    @ParameterizedTest
    @CsvSource({"till.pay, 1", "bank.ping, 1", "bank.ping, 4"})
    void aMessageThatHadFailedFindsItsShard(String call, int shards) {
        sendAndReshard(call, 0, true, shards);
        loseUpTo(0);
        retryAll();

        assertThat(coins("bank")).containsOnly(1);
    }

    @ParameterizedTest
    @CsvSource({
        "bank.pay, false, bank-0",
        "till.pay, false, bank-0",
        "till.pay, false, bank-2",
        "till.pay, false, till",
        "till.pay, true, bank-0",
        "till.pay, true, bank-2"
    })
    void aLostMoveNeitherLosesAMessageNorRepeatsOneWithoutWarning(String call, boolean failed, String moved) {
        sendAndReshard(call, 0, failed, 4);
        move(moved, 1);
        loseUpTo(0);

        failed().stream()
                .filter(each -> !each.get("cause").asText().startsWith(DOUBT))
                .forEach(each -> triage(0, Triage.Verb.RETRY, each.get("id").asText()));
        stage.runFor(2_000);
        assertThat(coins("bank")).isSubsetOf(0, 1);

        retryAll();
        assertThat(coins("bank")).isSubsetOf(1, 2);
        assertThat(causes()).isEmpty();
        stage.assertUnharmed();
    }

    /** 1,200 timers are more than one block takes. */
    @ParameterizedTest
    @CsvSource({"1", "75"})
    void aLostMoveKeepsTheTimersThatMayHaveFired(int each) {
        List.of("bank-0", "bank-1", "till").forEach(shard -> move(shard, 0));
        stage.update(0, "rates.set", 1).body();
        stage.update(0, "till.plan", each).body();
        stage.runFor(2_000);
        cluster.machine(2).kill();
        stage.runFor(12_000);
        move("till", 1);
        loseUpTo(0);

        assertThat(causes()).isNotEmpty().allMatch(cause -> cause.startsWith(DOUBT));
        assertThat(coins("bank")).containsOnly(0);
        retryAll();
        assertThat(causes()).singleElement().asString().contains("whose time has not come");
        stage.runFor(10_000);
        assertThat(coins("bank").subList(0, 16)).containsOnly(each);
        assertThat(coins("bank").subList(16, ACCOUNTS)).containsOnly(0);
        assertThat(coins("till").getFirst()).isOne();
        stage.assertUnharmed();
    }

    @Test
    void alsoIfTheClocksHaveBeenSetBackSince() {
        List.of("bank-0", "bank-1", "till").forEach(shard -> move(shard, 0));
        stage.update(0, "rates.set", 1).body();
        stage.update(0, "till.plan", 1).body();
        stage.runFor(2_000);
        cluster.machine(2).kill();
        stage.runFor(12_000);
        move("till", 1);
        cluster.machines().forEach(each -> each.clocks().misset(-3_600_000_000L));
        loseUpTo(0);

        assertThat(causes()).hasSize(17);
    }

    /** Each group that runs has lost the note of g1's loss, in a loss of its own. */
    @Test
    void aGroupThatHasLostUpdatesCannotVouchThatAnotherKeepsNone() {
        List.of("bank-0", "bank-1", "till", "rates").forEach(shard -> move(shard, 0));
        cluster.machine(2).kill();
        stage.runFor(2_000);
        cluster.group(1).forEach(Machine::kill);
        stage.forceElectionOn(5);
        cluster.group(1).forEach(Machine::kill);
        List.of(0, 1).forEach(node -> {
            cluster.machine(node).kill();
            cluster.machine(node).drive().insert(new MemoryDisk());
        });
        cluster.group(0).forEach(Machine::start);
        stage.runFor(2_000);
        cluster.machine(2).replica().forceElection();
        stage.runFor(5_000);

        assertThat(stage.administer(
                                0, 0, new Command.WriteOff(1, cluster.topology().epoch()))
                        .message())
                .contains("--drop-messages");
    }

    /** A new group copies what the others know, and one that has lost its blocks is told again. */
    @ParameterizedTest
    @CsvSource({"0, false", "2, true", "3, false"})
    void aGroupThatMayKeepMessagesIsWrittenOffOnlyWithConsent(int voucher, boolean forgets) {
        sendAndReshard("till.pay", 1, false, 1);
        if (forgets) {
            cluster.machine(8).kill();
        }
        loseUpTo(1);
        move("till", 0);
        assertThat(triage(1, Triage.Verb.LIST, "").get("failed")).isNotEmpty();
        if (forgets) {
            List.of(6, 7).forEach(node -> cluster.machine(node).kill());
            stage.forceElectionOn(8);
        }
        if (voucher == 3) {
            cluster.foundGroupsFrom(cluster.machine(0));
            cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
            cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
            stage.runFor(5_000);
        }
        cluster.group(1).forEach(Machine::kill);
        long epoch = cluster.topology().epoch();

        assertThat(stage.administer(0, voucher, new Command.WriteOff(1, epoch)).message())
                .contains("--drop-messages");
        assertThat(stage.administer(0, voucher, new Command.WriteOff(1, epoch, true))
                        .body()
                        .get("waiting"))
                .isEmpty();
    }

    /** g1 has lost nothing, so it may be written off with no consent. */
    @Test
    void aKeptMessageThatFailsInAnotherGroupLeavesThatWithItsShard() {
        sendAndReshard("till.pay", 0, false, 1);
        loseUpTo(0);
        move("bank-0", 1);
        stage.update(0, "rates.unset", 0).body();
        retryAll();
        assertThat(triage(1, Triage.Verb.LIST, "").get("failed")).isNotEmpty();
        stage.update(0, "rates.set", 1).body();
        cluster.group(2).forEach(Machine::kill);
        stage.runFor(3_000);
        retryAll();
        move("bank-0", 0);

        List.of(0, 1).forEach(group -> cluster.group(group).forEach(Machine::kill));
        List.of(0, 2).forEach(group -> cluster.group(group).forEach(Machine::start));
        stage.forgoWitnessesAfter(3_000);
        stage.runFor(12_000);

        assertThat(coins("bank")).containsOnly(1);
    }

    /** The last replicas of the groups up to the till's see the messages sent, and nothing after. */
    private void sendAndReshard(String call, int tillGroup, boolean failed, int shards) {
        move("bank-0", 0);
        move("bank-1", 0);
        move("till", tillGroup);
        move("rates", 2);
        if (!failed) {
            // The handlers read from g2, so they wait while that is down.
            stage.update(0, "rates.set", 1).body();
            cluster.group(2).forEach(Machine::kill);
            stage.runFor(3_000);
        }
        IntStream.range(0, ACCOUNTS).forEach(key -> stage.update(0, call, key).body());
        stage.runFor(2_000);
        IntStream.rangeClosed(0, tillGroup)
                .forEach(group -> cluster.machine(3 * group + 2).kill());
        cluster.group(2).forEach(Machine::start);
        stage.runFor(6_000);
        stage.update(0, "rates.set", 1).body();
        retryAll();
        stage.administer(0, 0, new Command.ReshardService("bank", shards)).body();
        stage.runFor(3_000);
        assertThat(cluster.machine(0).replica().catalog().service("bank")).hasSize(shards);
    }

    private void move(String shard, int to) {
        int from = groupOf(shard);
        if (from != to) {
            stage.administer(0, from, new Command.MoveShard(shard, to)).body();
            stage.runFor(3_000);
        }
        assertThat(groupOf(shard)).isEqualTo(to);
    }

    private int groupOf(String shard) {
        return cluster.machine(0).replica().catalog().groupOf(shard, -1);
    }

    private void loseUpTo(int lastGroup) {
        List<Machine> machines =
                IntStream.range(0, 3 * lastGroup + 3).mapToObj(cluster::machine).toList();
        machines.stream().filter(Machine::isUp).forEach(machine -> {
            machine.kill();
            machine.drive().insert(new MemoryDisk());
        });
        machines.stream().filter(machine -> machine.node() % 3 > 0).forEach(Machine::start);
        stage.runFor(2_000);
        machines.stream()
                .filter(machine -> machine.node() % 3 == 2)
                .forEach(machine -> machine.replica().forceElection());
        stage.runFor(2_000);
        machines.forEach(Machine::start);
        cluster.awaitReady();
        stage.runFor(6_000);
    }

    private List<Integer> coins(String service) {
        return IntStream.range(0, ACCOUNTS)
                .mapToObj(key -> stage.read(0, service + ".get", key).result().asInt())
                .toList();
    }

    private List<JsonNode> failed() {
        List<JsonNode> all = new ArrayList<>();
        List.of(0, 1)
                .forEach(group ->
                        triage(group, Triage.Verb.LIST, "").get("failed").forEach(all::add));
        return all;
    }

    private List<String> causes() {
        return failed().stream().map(each -> each.get("cause").asText()).toList();
    }

    private void retryAll() {
        List.of(0, 1).forEach(group -> triage(group, Triage.Verb.RETRY, ""));
        stage.runFor(3_000);
    }

    private JsonNode triage(int group, Triage.Verb verb, String id) {
        return stage.administer(0, group, new Command.Messages(new Triage(verb, id)))
                .body();
    }
}
