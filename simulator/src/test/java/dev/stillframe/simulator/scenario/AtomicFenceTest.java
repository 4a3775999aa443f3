package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A deployment's promise, that the new code reads all that is stored, holds for rows that other groups write. */
class AtomicFenceTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            record Price(int cents) { Price { if (cents < LEAST) { throw new IllegalArgumentException("too cheap"); } } }

            @Service(name = "front") class Front {
                @Exposed @Atomic public static void set(Update cx, int cents) { cx.update(Back::set, cents); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Price> PRICES = Table.of("prices", Integer.class, Price.class);

                public static void set(Update cx, int cents) { cx.put(PRICES, 0, new Price(cents)); }

                @Exposed public static int get(Read cx, int key) { return cx.get(PRICES, key).map(Price::cents).orElse(0); }
            }
            """;
    private static final byte[] LAX = TestJars.compile(SOURCE.replace("LEAST", "1"));
    private static final byte[] STRICT = TestJars.compile(SOURCE.replace("LEAST", "100"));

    private final Stage stage = new Stage(LAX, new Topology(2, 3).withReadersApart(1), Limits.DEFAULTS, 64 << 20, 1);
    private final List<Response> deployed = new ArrayList<>();

    @Test
    void aRowThatIsStillWithItsBorrowerIsChecked() {
        Stage.Reply set = stage.startUpdate(0, "front.set", 5, null);
        stage.cluster.timeline().runUntil(() -> stage.count(Counter.ATOMIC_UPDATES) > 0, 1_000_000);
        stage.cluster
                .network()
                .add(LinkFault.cutOneWay(
                        Set.of(stage.cluster.awaitLeader(0).node()),
                        Set.of(stage.cluster.awaitLeader(1).node())));
        assertThat(stage.await(set).code()).isEqualTo("ok");

        stage.cluster.submitDeployment(6, STRICT, 1, deployed::add);
        stage.runFor(1_000);
        stage.cluster.network().heal();
        stage.cluster.await("the deployment to end", () -> !deployed.isEmpty());

        assertThat(deployed.getFirst().toString()).contains("too cheap");
    }

    /** The request waits while the lender calls a loan in, and is served in the block that raises the fence. */
    @Test
    void norCanItWithALoanOfTheFencesOwnBlock() {
        Stage.Reply first = stage.startUpdate(0, "front.set", 200, null);
        stage.cluster.timeline().runUntil(() -> stage.count(Counter.ATOMIC_UPDATES) > 0, 1_000_000);
        LinkFault noReturn = LinkFault.cutOneWay(
                Set.of(stage.cluster.awaitLeader(0).node()),
                Set.of(stage.cluster.awaitLeader(1).node()));
        stage.cluster.network().add(noReturn);
        stage.await(first).body();
        LinkFault noFence = LinkFault.cutOneWay(Set.of(6), stage.cluster.nodes(node -> node < 3));
        stage.cluster.network().add(noFence);
        stage.cluster.submitDeployment(6, STRICT, 1, deployed::add);
        stage.runFor(100);
        stage.cluster.network().heal();
        stage.cluster.network().add(noFence);

        Stage.Reply cheap = stage.startUpdate(0, "front.set", 5, null);
        stage.runFor(1_500);
        stage.cluster.network().heal();

        stage.cluster.await("the deployment to end", () -> !deployed.isEmpty());
        assertThat(deployed.getFirst()).isInstanceOf(Answer.class);
        assertThat(stage.await(cheap).code()).isNotEqualTo("ok");
        assertThat(stage.read(6, "back.get", 0, Consistency.FRESH, false).outcome())
                .isEqualTo("200");
    }

    @Test
    void aJarThatTheBorrowerRefusesDoesNotKeepItWaitingForItsLendersVerdict() {
        String source = SOURCE.replace(
                        "{ Price {", "{ Price { long sum = 0; for (int i = 0; i < WORK; i++) { sum += i; }")
                .replace("class Back {", """
                        class Back {
                            @Exposed public static void fill(Update cx, int rows) {
                                for (int key = 1; key <= rows; key++) { cx.put(PRICES, key, new Price(100)); }
                            }
                        """)
                .replace("class Front {", """
                        class Front {
                            static final Table<Integer, Price> OWN = Table.of("own", Integer.class, Price.class);
                            @Exposed public static void keep(Update cx, int cents) { cx.put(OWN, 0, new Price(cents)); }
                        """);
        var slow = new Stage(TestJars.compile(source.replace("LEAST", "1").replace("WORK", "0")), 2);
        slow.update(0, "back.fill", 9_000).body();
        slow.update(0, "front.keep", 5).body();
        byte[] strict = TestJars.compile(source.replace("LEAST", "100").replace("WORK", "500_000"));

        slow.cluster.submitDeployment(0, strict, 1, deployed::add);

        while (deployed.isEmpty()) {
            assertThat(slow.await(slow.startUpdateWithin(500, 0, "front.set", 200))
                            .code())
                    .isEqualTo("ok");
        }
        assertThat(deployed.getFirst().toString()).contains("too cheap");
    }

    @Test
    void norForAThirdGroupsIfTheLenderHasAcceptedIt() {
        String source = SOURCE.replace(
                        "{ Price {", "{ Price { long sum = 0; for (int i = 0; i < WORK; i++) { sum += i; }")
                .replace("class Front {", """
                        class Front {
                            static final Table<Integer, Price> OWN = Table.of("own", Integer.class, Price.class);
                            @Exposed public static void fill(Update cx, int rows) {
                                for (int key = 1; key <= rows; key++) { cx.put(OWN, key, new Price(key < rows ? 100 : 5)); }
                            }
                        """);
        var slow = new Stage(TestJars.compile(source.replace("LEAST", "1").replace("WORK", "0")), 3);
        slow.update(0, "front.fill", 1_000).body();
        slow.cluster.group(2).forEach(Machine::kill);
        slow.runFor(5_000);

        slow.cluster.submitDeployment(
                0, TestJars.compile(source.replace("LEAST", "100").replace("WORK", "500_000")), 1, deployed::add);

        while (deployed.isEmpty()) {
            assertThat(slow.await(slow.startUpdateWithin(1_000, 0, "front.set", 200))
                            .code())
                    .isEqualTo("ok");
            slow.runFor(100);
        }
        assertThat(deployed.getFirst().toString()).contains("too cheap");
    }

    /** As after a deployer's death, only the lender has the fence, and keeps it for a minute. */
    @Test
    void anUpdateThatWaitsForALendersFenceHoldsUpNoOther() {
        String source = SOURCE.replace("class Front {", """
                        class Front {
                            static final Table<Integer, Price> OWN = Table.of("own", Integer.class, Price.class);
                            public static void keep(Update cx, int cents) { cx.put(OWN, 0, new Price(cents)); }
                            @Exposed @Atomic public static void both(Update cx, int cents) { keep(cx, cents); set(cx, cents); }
                        """).replace("class Back {", """
                        class Back {
                            @Exposed @Atomic public static void tell(Update cx, int cents) { cx.update(Front::keep, cents); }
                        """);
        var shop = new Stage(TestJars.compile(source.replace("LEAST", "1")), 2);
        byte[] strict = TestJars.compile(source.replace("LEAST", "100"));
        var install = new Command.Install(new Release("shop", Release.versionOf(strict), 1), strict);
        assertThat(shop.administer(0, 1, install).code()).isEqualTo("ok");

        Stage.Reply waiting = shop.startUpdateWithin(5_000, 0, "front.both", 200);
        shop.runFor(100);

        assertThat(shop.await(shop.startUpdateWithin(1_000, 3, "back.tell", 300))
                        .code())
                .isEqualTo("ok");
        assertThat(waiting.hasCome()).isFalse();
        shop.cluster.deploy(strict, 1);
        assertThat(shop.await(waiting).code()).isEqualTo("ok");
    }

    @Test
    void aBorrowerThatHasNoFenceYetCannotWriteBehindItsLenders() {
        stage.cluster.network().add(LinkFault.lag(Set.of(6), stage.cluster.nodes(node -> node < 3), 90_000));
        stage.cluster.submitDeployment(6, STRICT, 1, deployed::add);
        stage.runFor(50);

        assertThat(stage.update(0, "front.set", 5).message())
                .contains("back.prices: cannot read a row", "IllegalArgumentException");
        stage.cluster.await("the deployment to end", () -> !deployed.isEmpty());
        assertThat(deployed.getFirst()).isInstanceOf(Answer.class);
        assertThat(stage.read(6, "back.get", 0, Consistency.FRESH, false).outcome())
                .isEqualTo("0");
    }
}
