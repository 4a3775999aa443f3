package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rollback keeps what the newer release had added, in plain sight, until that is back or an operator drops it. */
class RollbackTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Orders.class /*2 , Points.class 2*/}) class Shop {}

            @Service(name = "orders") class Orders {
                /*2
                static final Table<Integer, String> NOTES = Table.of("notes", Integer.class, String.class);

                @Exposed public static void fill(Update cx, int from) {
                    for (int i = from; i < from + 10_000; i++) { cx.put(NOTES, i, "a note of some length"); }
                }

                @Exposed public static String note(Read cx, int key) { return cx.get(NOTES, key).orElse(null); }
                2*/

                @Exposed public static void place(Update cx, int points) { /*2 cx.send(Points::earn, points); 2*/ }

                public static int echo(Update cx, int points) { return points; }

                @Exposed public static int balance(Read cx) { return /*2 cx.call(Points::total, 0) + 2*/ 0; }
            }

            /*2
            @Service(name = "points") class Points {
                static final Table<Integer, Integer> TOTAL = Table.of("total", Integer.class, Integer.class);

                public static void earn(Update cx, int points) { cx.put(TOTAL, 0, cx.get(TOTAL, 0).orElse(0) + points); }

                @Exposed public static void claim(Update cx, int points) { cx.send(Orders::echo, points, Points::granted, points); }

                public static void granted(Update cx, int points, Outcome<Integer> outcome) { earn(cx, points); }

                public static int total(Read cx, int key) { return cx.get(TOTAL, key).orElse(0); }
            }
            2*/
            """;

    private static final String SECOND_SOURCE = SOURCE.replace("/*2", "").replace("2*/", "");
    private static final byte[] FIRST = TestJars.compile(SOURCE);
    private static final byte[] SECOND = TestJars.compile(SECOND_SOURCE);

    /** The third group has no service. */
    private final Stage stage = new Stage(FIRST, 3);

    @BeforeEach
    void upgrade() {
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "orders.place", 1).result();
        stage.awaitOutcome(0, "orders.balance", "{}", "1");
    }

    @Test
    void aRemovedServiceComesBackWithItsRowsAndItsMessages() {
        rollBackWithAMessageUnderWay();
        stage.runFor(90_000);
        stage.cluster.awaitLeader(0).kill();
        stage.cluster.awaitLeader(0);
        stage.runFor(1_000);

        assertThat(stage.read(6, "orders.balance", "{}").outcome()).isEqualTo("0");
        assertThat(stage.warnings())
                .anyMatch(
                        warning -> warning.endsWith(
                                "it keeps messages to the removed service points, until a version has it again or `stillframe drop points`"))
                .contains(
                        "it keeps rows of the removed table points.total, until a version has it again or `stillframe drop points.total`");

        stage.cluster.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        stage.cluster.awaitReady();
        stage.cluster.deploy(SECOND, 1);
        stage.awaitOutcome(0, "orders.balance", "{}", "11");
        assertThat(stage.warnings()).isEmpty();
        stage.assertUnharmed();
    }

    @Test
    void aDroppedServiceComesBackEmptyAndTakesNewMessages() {
        rollBackWithAMessageUnderWay();

        assertThat(drop("points")).isEqualTo("ok");
        stage.runFor(1_000);
        assertThat(stage.warnings()).isEmpty();

        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "orders.place", 100).result();
        stage.awaitOutcome(0, "orders.balance", "{}", "100");
        stage.assertUnharmed();
    }

    @Test
    void aNewMessageWaitsForADroppedServiceThatIsComingBack() {
        stage.cluster.deploy(FIRST, 1);
        assertThat(drop("points")).isEqualTo("ok");

        deployWithAMessageUnderWay(SECOND, 1, () -> hasPoints(0));

        assertThat(stage.read(0, "orders.balance", "{}").outcome()).isEqualTo("10");
        stage.assertUnharmed();
    }

    @Test
    void messagesAreDroppedAlsoIfTheirServiceNeverReachedItsGroup() {
        Stage half = new Stage(FIRST, 3);
        half.upgradeAllBut(1, SECOND);
        half.update(0, "orders.place", 10).result();
        half.cluster.deploy(FIRST, 1);

        assertDroppedForGood(half);
    }

    @Test
    void soAreRepliesFromAGroupThatNeverKnewTheService() {
        Stage half = new Stage(FIRST, 3);
        half.upgradeAllBut(0, SECOND);
        half.cluster.network().add(LinkFault.cutOneWay(Set.of(3, 4, 5), Set.of(0, 1, 2)));
        half.update(3, "points.claim", 10).result();
        assertThat(half.cluster.tryDeploy(6, FIRST, 1)).isInstanceOf(Answer.class);
        half.cluster.network().heal();
        half.runFor(1_000);

        assertDroppedForGood(half);
    }

    @Test
    void droppingATableFreesItsMemoryAndNoCacheKeepsItsRows() {
        long before = stateBytes();
        stage.update(0, "orders.fill", 0).result();
        long full = stateBytes();
        assertEveryNodeReads("'a note of some length'");
        stage.cluster.deploy(FIRST, 1);

        assertThat(drop("orders.notes")).isEqualTo("ok");

        assertThat(stateBytes() - before).isLessThan((full - before) / 20);
        stage.cluster.deploy(SECOND, 1);
        assertEveryNodeReads("null");
        assertThat(stage.read(0, "orders.balance", "{}").outcome()).isEqualTo("1");
        stage.assertUnharmed();
    }

    @Test
    void nothingButALeftoverCanBeDropped() {
        stage.update(0, "orders.fill", 0).result();
        assertThat(drop("orders.notes")).isEqualTo("not_found");
        assertThat(drop("points")).isEqualTo("not_found");

        stage.cluster.deploy(FIRST, 1);
        assertThat(drop("orders")).isEqualTo("not_found");

        stage.cluster.deploy(SECOND, 1);
        assertEveryNodeReads("'a note of some length'");
    }

    @Test
    void aHalfDeletedTableCannotComeBack() {
        for (int from = 0; from < 50_000; from += 10_000) {
            stage.update(0, "orders.fill", from).result();
        }
        stage.cluster.deploy(FIRST, 1);
        stage.startDrop("orders.notes");
        stage.runFor(100);
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(refusalOf(SECOND)).contains("orders.notes: is half deleted");
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("orders.notes is half deleted"));

        assertThat(drop("orders.notes")).isEqualTo("ok");
        stage.cluster.deploy(SECOND, 1);
        assertThat(stage.read(0, "orders.note", 49_999).outcome()).isEqualTo("null");
        stage.assertUnharmed();
    }

    @Test
    void aRemovedServiceCannotComeBackInAnotherPlace() {
        stage.cluster.deploy(FIRST, 1);
        assertThat(drop("points")).isEqualTo("ok");

        assertThat(refusalOf(TestJars.compile(SECOND_SOURCE.replace(", Points.class", ", Extra.class, Points.class")
                        + "@Service(name = \"extra\") class Extra {}")))
                .contains("points: would be in g2, but the removed service points was in g1");
    }

    @Test
    void aServiceCannotComeBackWithoutTheHandlerThatItsMessagesNeed() {
        rollBackWithAMessageUnderWay();

        assertThat(refusalOf(TestJars.compile(SECOND_SOURCE.replace("earn", "gain"))))
                .contains("points.earn: was removed, but messages that need it are still waiting");
        assertThat(refusalOf(TestJars.compile(SECOND_SOURCE
                        .replace("earn", "gain")
                        .replace("total(Read", "earn(Read")
                        .replace("Points::total", "Points::earn"))))
                .as("a read of that name is no handler")
                .contains("points.earn: was removed, but messages that need it are still waiting");
    }

    @Test
    void onlyARollbackRemovesAService() {
        assertThat(refusalOf(TestJars.compile(SOURCE + "class Unused {}"))).contains("points: was removed");
    }

    /** The sender's group changes last, so its message finds no service. */
    private void rollBackWithAMessageUnderWay() {
        deployWithAMessageUnderWay(FIRST, 0, () -> !hasPoints(1));
    }

    private void deployWithAMessageUnderWay(byte[] jar, int lastGroup, BooleanSupplier halfDone) {
        stage.cluster
                .network()
                .add(LinkFault.lag(Set.of(6, 7, 8), stage.cluster.nodes(node -> node / 3 == lastGroup), 400_000));
        var done = new AtomicReference<Response>();
        stage.cluster.submitDeployment(6, jar, 1, done::set);
        assertThat(stage.cluster.timeline().runUntil(halfDone, 10_000_000)).isTrue();
        stage.update(0, "orders.place", 10).result();
        stage.cluster.network().heal();
        stage.cluster.await("the deployment", () -> done.get() instanceof Answer);
        stage.runFor(1_000);
    }

    private boolean hasPoints(int group) {
        return stage.cluster.leader(group).orElseThrow().replica().catalog().service("points") != null;
    }

    private static void assertDroppedForGood(Stage stage) {
        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");
        stage.runFor(1_000);
        assertThat(stage.warnings()).isEmpty();

        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "orders.place", 100).result();
        stage.runFor(1_000);
        assertThat(stage.read(0, "orders.balance", "{}").outcome()).isEqualTo("100");
        stage.assertUnharmed();
    }

    private String drop(String name) {
        return stage.await(stage.startDrop(name)).code();
    }

    private String refusalOf(byte[] jar) {
        return ((Failure) stage.cluster.tryDeploy(0, jar, 1)).message();
    }

    private long stateBytes() {
        return stage.cluster.awaitLeader(0).replica().status().gauges().get("state_bytes");
    }

    private void assertEveryNodeReads(String note) {
        stage.runFor(100);
        for (Machine machine : stage.cluster.machines()) {
            assertThat(stage.read(machine.node(), "orders.note", 7).outcome()).isEqualTo(note);
        }
    }
}
