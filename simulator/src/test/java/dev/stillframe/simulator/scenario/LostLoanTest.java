package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group loses its majority around the time at which g0 has borrowed a row of g1. */
class LostLoanTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Till.class, Vault.class}) class Shop {}
            @Service(name = "till") class Till {
                @Exposed @Atomic public static void pay(Update cx, int key) { cx.update(Vault::add, key); }
                @Exposed public static int echo(Read cx, int key) { return key; }
            }
            @Service(name = "vault") class Vault {
                record Held(int coins%s) {}
                static final Table<Integer, Held> HELD = Table.of("held", Integer.class, Held.class);
                public static void add(Update cx, int key) { cx.put(HELD, key, new Held(cx.get(HELD, key).map(Held::coins).orElse(0) + 1%s)); }
                @Exposed public static int get(Read cx, int key) { return cx.get(HELD, key).map(Held::coins).orElse(0); }
            }
            """;
    private static final String FIRST = SOURCE.formatted(", int note", ", 7");

    private final Stage stage = new Stage(
                    TestJars.compile(FIRST),
                    new Topology(2, 3),
                    Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 10),
                    256 << 20,
                    1)
            .consentingToLosses();
    private final SimulatedCluster cluster = stage.cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBorrowerThatIsApartGivesBackTheRowThatItsDeploymentWaitsFor(boolean erasing) {
        byte[] jar = TestJars.compile(erasing ? SOURCE.formatted("", "") : FIRST.replace(", 7", ", 8"));
        Consent consent = erasing ? Consent.toErase("Held.note") : Consent.NONE;
        var release = new Release("shop", Release.versionOf(jar), 1);
        stage.update(0, "till.pay", 1).body();
        cluster.administer(3, 1, new Command.Install(release, jar, consent), _ -> {});
        assertThat(stage.administer(0, 0, new Command.Install(release, jar, consent))
                        .code())
                .isEqualTo("ok");
        payWithNoWayBack();
        assertThat(stage.administer(0, 0, new Command.Activate(release, true, consent))
                        .code())
                .isEqualTo("ok");
        stage.runFor(500);
        cluster.group(0).forEach(Machine::kill);
        stage.runFor(500);
        cluster.network().heal();
        List.of(0, 1).forEach(node -> cluster.machine(node).drive().insert(new MemoryDisk()));
        cluster.group(0).forEach(Machine::start);
        cluster.await(
                "the advice", () -> stage.warnings().stream().anyMatch(text -> text.contains("lost a deployment")));

        assertThat(cluster.tryDeploy(3, jar, 1, consent)).isInstanceOf(Answer.class);
        cluster.awaitReady();
        stage.runFor(3_000);
        stage.update(0, "till.pay", 1).body();
        assertThat(stage.read(3, "vault.get", 1, Consistency.FRESH, false).outcome())
                .isEqualTo("3");
        stage.assertUnharmed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLenderThatIsApartTriesANewJarOnTheRowsThatItHasLent(boolean readable) {
        byte[] jar = TestJars.compile(FIRST.replace(
                "int note) {}",
                "int note) { Held { if (coins > " + (readable ? 9 : 1)
                        + ") throw new IllegalArgumentException(); } }"));
        var release = new Release("shop", Release.versionOf(jar), 1);
        stage.update(0, "till.pay", 1).body();
        payWithNoWayBack();
        assertThat(stage.administer(0, 0, new Command.Install(release, jar, Consent.NONE))
                        .code())
                .isEqualTo("ok");
        assertThat(stage.administer(0, 0, new Command.Activate(release, true, Consent.NONE))
                        .code())
                .isEqualTo("ok");
        stage.runFor(500);
        cluster.group(1).forEach(Machine::kill);
        cluster.network().heal();
        startOnEmptyDisks(cluster, 3, 4);
        cluster.await(
                "the advice", () -> stage.warnings().stream().anyMatch(text -> text.contains("lost a deployment")));

        Response deployed = cluster.tryDeploy(0, jar, 1, Consent.NONE);

        if (readable) {
            assertThat(deployed).isInstanceOf(Answer.class);
        } else {
            assertThat(deployed.toString()).contains("cannot read a row", "roll back");
            assertThat(cluster.tryDeploy(0, TestJars.compile(FIRST), 1, Consent.NONE))
                    .isInstanceOf(Answer.class);
        }
        cluster.awaitReady();
        stage.runFor(3_000);
        assertThat(stage.read(3, "vault.get", 1, Consistency.FRESH, false).outcome())
                .isEqualTo("2");
        stage.assertUnharmed();
    }

    /** The loan outlasts the loss, so the row goes back to g1 without the lost update's change. */
    @Test
    void aLenderRefusesATokenThatSawWhatItsBorrowerLost() {
        stage.runFor(1_500);
        cluster.machine(2).kill();
        Stage.Reply seen = stage.await(payWithNoWayBack());
        cluster.group(0).forEach(Machine::kill);
        stage.runFor(500);
        cluster.network().heal();

        stage.forceElectionOn(2);

        assertThat(stage.readAfter(seen.body().get("token").asText(), 3, "vault.get", 1)
                        .outcome())
                .isEqualTo("bad_token");
        String later = stage.update(0, "till.pay", 1).body().get("token").asText();
        assertThat(stage.readAfter(later, 3, "vault.get", 1).outcome()).isEqualTo("1");
    }

    /** The token is older than the lender's last surviving block, which has the loan but not the return. */
    @Test
    void aLenderThatLostAReturnRefusesTheTokensSinceTheLoan() {
        String beforeLoan = tokenOf(stage.update(0, "till.pay", 1));
        stage.runFor(1_500);
        String seen = tokenOf(stage.await(payWithNoWayBack()));
        stage.runFor(1_500);
        cluster.machine(5).kill();
        cluster.network().heal();
        stage.runFor(5_000);
        cluster.group(1).stream().filter(Machine::isUp).forEach(Machine::kill);

        stage.forceElectionOn(5);

        assertThat(stage.readAfter(seen, 3, "vault.get", 1).outcome()).isEqualTo("bad_token");
        String passedOn = tokenOf(stage.readAfter(seen, 0, "till.echo", 1));
        assertThat(stage.readAfter(passedOn, 3, "vault.get", 1).outcome()).isEqualTo("bad_token");
        assertThat(stage.readAfter(beforeLoan, 3, "vault.get", 1).outcome()).isEqualTo("1");
    }

    /** Only g2 remembers the lost blocks, so g0 has given the row back as unchanged before it learns of them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLenderRefusesThemAlsoIfABorrowerOnOldDisksGaveTheRowBackFirst(boolean moved) {
        var shop = new Stage(TestJars.compile(FIRST), new Topology(moved ? 4 : 3, 1), Limits.DEFAULTS, 256 << 20, 1)
                .withoutWitnesses();
        Machine borrower = shop.cluster.machine(0);
        List<Machine> lenders = (moved ? List.of(1, 3) : List.of(1))
                .stream().map(shop.cluster::machine).toList();
        borrower.kill();
        MemoryDisk old = borrower.drive().disk().copy();
        borrower.start();
        shop.runFor(5_000);
        String seen = tokenOf(shop.await(payWithNoWayBack(shop, Set.of(0), Set.of(1))));
        lenders.forEach(Machine::kill);
        shop.runFor(500);
        borrower.kill();
        borrower.drive().insert(old);
        shop.runFor(2_000);
        shop.cluster.network().heal();
        shop.cluster.isolate(node -> node == 2);
        borrower.start();
        lenders.forEach(Machine::start);
        shop.runFor(12_000);
        assertThat(shop.read(1, "vault.get", 1, Consistency.FRESH, false).outcome())
                .isEqualTo("0");
        if (moved) {
            shop.administer(1, 1, new Command.MoveShard("vault", 3)).body();
            shop.runFor(5_000);
            assertThat(shop.count(Counter.SHARDS_TAKEN_OVER)).isOne();
        }

        shop.cluster.network().heal();
        shop.runFor(10_000);

        assertThat(shop.readAfter(seen, 0, "till.echo", 1).outcome()).isEqualTo("bad_token");
        assertThat(shop.readAfter(seen, 1, "vault.get", 1).outcome()).isEqualTo("bad_token");
    }

    /** Only g2 remembers the lost return, so g1 has ended the loan anew before it learns of that. */
    @Test
    void andIfItWasItselfOnOldDisksWhenTheRowCameBackAsUnchanged() {
        var shop = new Stage(TestJars.compile(FIRST), new Topology(3, 1), Limits.DEFAULTS, 256 << 20, 1)
                .withoutWitnesses();
        Machine borrower = shop.cluster.machine(0);
        Machine lender = shop.cluster.machine(1);
        String seen = tokenOf(shop.await(payWithNoWayBack(shop, Set.of(0), Set.of(1))));
        shop.runFor(1_500);
        lender.kill();
        MemoryDisk old = lender.drive().disk().copy();
        shop.cluster.network().heal();
        lender.start();
        shop.runFor(10_000);
        List.of(borrower, lender).forEach(Machine::kill);
        lender.drive().insert(old);
        shop.runFor(2_000);
        shop.cluster.isolate(node -> node == 2);
        List.of(borrower, lender).forEach(Machine::start);
        shop.runFor(12_000);
        assertThat(shop.read(1, "vault.get", 1, Consistency.FRESH, false).outcome())
                .isEqualTo("0");

        shop.cluster.network().heal();
        shop.runFor(10_000);

        assertThat(shop.readAfter(seen, 1, "vault.get", 1).outcome()).isEqualTo("bad_token");
    }

    /** The till takes along what it did in g0's lost time, and neither g0 nor g1 remembers that it has passed between them. */
    @Test
    void theTornRowsAreNotAllKnownIfAShardLeftByWayOfAnotherGroupThatLostIt() {
        var three = new Stage(TestJars.compile(FIRST), 3).consentingToLosses();
        three.runFor(1_500);
        List.of(2, 5).forEach(node -> three.cluster.machine(node).kill());
        for (int group = 0; group < 2; group++) {
            three.runFor(3_000);
            three.administer(6, group, new Command.MoveShard("till", group + 1)).body();
        }
        three.runFor(3_000);
        startOnEmptyDisks(three.cluster, 0, 1, 3, 4);
        three.runFor(10_000);
        three.cluster.awaitReady();

        assertThat(tornRows(three.cluster, three.cluster.machine(6), 0))
                .contains("\"complete\":false", "\"moved\":[\"till\"]");
    }

    /** g0 refuses all earlier tokens then, but has lost none of its earlier blocks. */
    @Test
    void aLostArrivalMakesNoEarlierRowTorn() {
        stage.update(0, "till.pay", 1).body();
        stage.runFor(5_000);
        cluster.machine(2).kill();
        stage.administer(3, 1, new Command.MoveShard("vault", 0)).body();
        stage.runFor(3_000);
        startOnEmptyDisks(cluster, 0, 1);
        stage.runFor(10_000);
        cluster.awaitReady();

        assertThat(tornRows(cluster, cluster.machine(3), 0)).contains("\"moved\":[\"vault\"]", "\"rows\":[]");
    }

    /** The row comes back in the time that one of the two groups then loses. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReplicaThatStartedWhileTheRowWasLentNamesItAsTorn(int loser) {
        payWithNoWayBack();
        Machine witness = cluster.machine(
                3 * (1 - loser) + (cluster.awaitLeader(1 - loser).node() + 1) % 3);
        stage.runFor(30_000);
        witness.kill();
        witness.start();
        stage.runFor(15_000);
        cluster.machine(3 * loser + 2).kill();
        cluster.network().heal();
        stage.runFor(5_000);
        cluster.group(loser).stream().filter(Machine::isUp).forEach(Machine::kill);
        stage.forceElectionOn(3 * loser + 2);

        assertThat(tornRows(cluster, witness, loser)).contains("\"complete\":true", "held");
    }

    /** Only g2 knows that it has the till. Once it is removed, what it had not given back would be gone. */
    @Test
    void aGroupThatWasWrittenOffBorrowsNothing() {
        var three = new Stage(TestJars.compile(FIRST), 3);
        three.runFor(1_500);
        three.cluster.machine(0).kill();
        three.cluster.group(1).forEach(Machine::kill);
        three.runFor(1_500);
        three.administer(1, 0, new Command.MoveShard("till", 2)).body();
        three.runFor(3_000);
        three.cluster.machines().stream().filter(Machine::isUp).forEach(Machine::kill);
        three.cluster.group(1).forEach(Machine::start);
        three.forgoWitnessesAfter(2_000);
        three.runFor(3_000);
        three.administer(3, 1, new Command.WriteOff(2, three.cluster.topology().epoch()))
                .body();
        three.cluster.group(2).forEach(Machine::start);
        three.forgoWitnessesAfter(2_000);
        three.runFor(3_000);

        assertThat(three.update(6, "till.pay", 1).code()).isIn("deadline", "unavailable");
        assertThat(three.count(Counter.LOANS_GRANTED)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"get, 0", "getTwice, 0", "get, 600", "getTwice, 600"})
    void aHandlerThatBorrowsTooManyRowsInTurnFailsAndFreesThem(String step, int callsTogether) {
        var shop = new Stage(
                TestJars.compile(FIRST.replace("class Till {", """
                class Till {
                    @Exposed public static void order(Update cx, int key) { cx.send(Till::walk, key); }
                    @Atomic public static void walk(Update cx, int key) {
                        cx.update(Vault::add, key);
                        cx.askEach(Vault::get, Collections.nCopies(%d, 1)).get();
                        for (int next = 1; next != 0; ) { next = cx.call(Vault::%s, next); }
                    }
                """.formatted(callsTogether, step))
                        .replace("class Vault {", """
                class Vault {
                    public static int getTwice(Read cx, int key) { return key > 1_200 ? 0 : get(cx, get(cx, key)); }
                    @Exposed public static void link(Update cx, int rows) {
                        for (int key = 1; key <= rows; key++) { cx.put(HELD, key, new Held(key + 1, 0)); }
                    }
                """)),
                2);
        shop.update(0, "vault.link", 1_200).body();

        shop.update(0, "till.order", 0).body();

        shop.cluster.await("its end", () -> shop.count(Counter.MESSAGES_HANDLED) > 0);
        assertThat(shop.count(Counter.MESSAGES_FAILED))
                .as("only over 1,000 calls fail")
                .isEqualTo(step.equals("get") ? 1 : 0);
        assertThat(shop.update(0, "vault.link", 1_200).code()).isEqualTo("ok");
    }

    @Test
    void soDoesOneWhoseFirstRunGuessesAsManyRowsAsItNeeds() {
        var shop = new Stage(TestJars.compile(FIRST.replace("class Till {", """
                class Till {
                    @Exposed public static void order(Update cx, int key) { cx.send(Till::walk, key); }
                    @Atomic public static void walk(Update cx, int key) {
                        cx.update(Vault::add, key);
                        for (int call = 0; call < 1_200; call++) { key = cx.call(Vault::next, key); }
                    }
                """).replace("class Vault {", """
                class Vault {
                    public static int next(Read cx, int key) { return cx.get(HELD, key + 1).map(Held::coins).orElse(key); }
                    @Exposed public static void link(Update cx, int rows) {
                        for (int key = 0; key <= rows; key++) { cx.put(HELD, key, new Held(key, 0)); }
                    }
                """)), 2);
        shop.update(0, "vault.link", 1_200).body();

        shop.update(0, "till.order", 0).body();

        shop.cluster.await("its end", () -> shop.count(Counter.MESSAGES_HANDLED) > 0);
        assertThat(shop.count(Counter.MESSAGES_FAILED)).isOne();
        assertThat(shop.update(0, "vault.link", 1_200).code()).isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandlerWhoseKeyIsTheTimeDoesNotKeepThatThroughAnOutage(boolean paused) {
        var shop = new Stage(TestJars.compile(FIRST.replace("class Till {", """
                class Till {
                    static final Table<Integer, Long> WAITED = Table.of("waited", Integer.class, Long.class);
                    @Exposed public static void order(Update cx) { cx.send(Till::stamp, cx.now().getEpochSecond()); }
                    @Atomic public static void stamp(Update cx, long sent) {
                        cx.update(Vault::add, (int) cx.now().toEpochMilli());
                        cx.put(WAITED, 0, cx.now().getEpochSecond() - sent);
                    }
                    @Exposed public static long waited(Read cx) { return cx.get(WAITED, 0).orElse(-1L); }
                """)), 2);
        shop.cluster.group(1).forEach(Machine::kill);
        shop.update(0, "till.order", "{}").body();
        shop.runFor(100);
        if (paused) {
            shop.cluster.group(0).forEach(Machine::pause);
        }
        shop.runFor(120_000);
        shop.cluster.group(1).forEach(Machine::start);
        shop.runFor(3_000);
        shop.cluster.group(0).forEach(Machine::resume);
        shop.runFor(15_000);

        assertThat(shop.read(0, "till.waited", "{}").result().asLong()).isGreaterThan(105);
    }

    @Test
    void aHandlerThatWaitsForALostLenderNamesItAndCanBeSkipped() {
        var shop = new Stage(TestJars.compile(FIRST.replace("class Till {", """
                class Till {
                    @Exposed public static void order(Update cx, int key) { cx.send(Till::pay, key); }
                """)), 2);
        shop.cluster.group(1).forEach(Machine::kill);
        shop.runFor(3_000);
        shop.update(0, "till.order", 1).body();
        shop.runFor(40_000);
        assertThat(shop.warnings()).anyMatch(warning -> warning.contains("waited for rows of vault, in g1"));

        shop.administer(0, 0, new Command.Messages(new Triage(Triage.Verb.SKIP, "till:till")))
                .body();
        shop.runFor(12_000);

        assertThat(shop.count(Counter.MESSAGES_FAILED)).isOne();
    }

    private static String tornRows(SimulatedCluster cluster, Machine witness, int loser) {
        var times = (Answer) cluster.awaitLeader(loser).replica().tornRows().lostTimes();
        var time = Json.parse(times.json()).path("lost").path(0);
        var lost = new LostTime(time.path(0).asLong(), time.path(1).asLong());
        List<Response> heard = new ArrayList<>();
        witness.replica().tornRows().list(loser, lost, heard::add);
        cluster.await("the list", () -> !heard.isEmpty());
        return new String(((Answer) heard.getFirst()).json(), StandardCharsets.UTF_8);
    }

    /** It starts all other machines too. */
    private static void startOnEmptyDisks(SimulatedCluster cluster, int... nodes) {
        for (int node : nodes) {
            cluster.machine(node).kill();
            cluster.machine(node).drive().insert(new MemoryDisk());
        }
        cluster.machines().forEach(Machine::start);
    }

    private static String tokenOf(Stage.Reply reply) {
        return reply.body().get("token").asText();
    }

    private Stage.Reply payWithNoWayBack() {
        return payWithNoWayBack(stage, Set.of(0, 1, 2), Set.of(3, 4, 5));
    }

    private static Stage.Reply payWithNoWayBack(Stage stage, Set<Integer> borrowers, Set<Integer> lenders) {
        SimulatedCluster cluster = stage.cluster;
        long paid = stage.count(Counter.ATOMIC_UPDATES);
        Stage.Reply reply = stage.startUpdate(0, "till.pay", 1, null);
        assertThat(cluster.timeline().runUntil(() -> stage.count(Counter.ATOMIC_UPDATES) > paid, 1_000_000))
                .isTrue();
        cluster.network().add(LinkFault.cutOneWay(borrowers, lenders));
        return reply;
    }
}
