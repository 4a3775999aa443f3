package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Constants, subtypes and constructors come and go, and nothing that is stored changes or becomes unreadable. */
class EvolvingTypesTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            enum State { OPEN /*2 , CANCELLED 2*/ }
            sealed interface Pay {} record Cash() implements Pay {} /*2 record Card() implements Pay {} 2*/
            record Order(int id, State state, Pay pay) { /*3 Order { if (id < 0) throw new Rejected("no"); } 3*/ }
            @Service(name = "front") class Front {
                @Exposed public static void send(Update cx, Order order) { cx.send(Back::put, order); }
                @Exposed public static void later(Update cx, Order order) {
                    cx.sendAt(cx.now().plusSeconds(5), Back::put, order);
                    /*2 cx.sendAt(cx.now().plusSeconds(30 * 86_400), Back::remind, 1); 2*/
                }
                @Exposed public static void queue(Update cx, Order order) { cx.send(Front::check, order); }
                public static void check(Update cx, Order order) { send(cx, cx.call(Back::echo, order)); }
                @Exposed public static Order show(Read cx, int id) { return cx.call(Back::order, id); }
                @Exposed public static String careless(Update cx, int id) {
                    try { return "" + cx.call(Back::order, id); } catch (RuntimeException e) { return "caught"; }
                }
            }
            @Service(name = "back") class Back {
                static final Table<Integer, Order> ORDERS = Table.of("orders", Integer.class, Order.class);
                static final Table<State, Integer> COUNTS = Table.of("counts", State.class, Integer.class);
                @Exposed public static void put(Update cx, Order order) { cx.put(ORDERS, order.id(), order); }
                @Exposed public static void count(Update cx, State state) { cx.put(COUNTS, state, 1); }
                @Exposed public static void delete(Update cx, int id) { cx.delete(ORDERS, id); }
                @Exposed public static Order order(Read cx, int id) { return cx.get(ORDERS, id).orElse(null); }
                public static Order echo(Read cx, Order order) { return order; }
                @Exposed public static int all(Read cx) { return cx.scan(ORDERS, null, null, 1000).size(); }
                /*2 public static void remind(Update cx, int id) {} 2*/
            }
            """;
    private static final byte[] FIRST = TestJars.compile(SOURCE);
    private static final byte[] SECOND =
            TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", ""));
    private static final byte[] STRICTER =
            TestJars.compile(SOURCE.replace("/*3", "").replace("3*/", ""));
    private static final String CANCELLED = "{'id':1,'state':'CANCELLED','pay':null}";
    private static final String BY_CARD = "{'id':1,'state':null,'pay':{'type':'Card'}}";

    /** The third group has no service. */
    private final Stage stage = new Stage(FIRST, 3);

    @Test
    void notEvenANewLeaderAcceptsWhatAStricterDeploymentCouldNotRead() {
        List<Response> deployed = new ArrayList<>();
        Machine leader = stage.cluster.awaitLeader(1);
        stage.cluster.group(2).forEach(Machine::pause);
        stage.cluster.submitDeployment(0, STRICTER, 1, deployed::add);
        stage.runFor(3_000);
        assertThat(stage.update(0, "back.put", "{'id':-1}").message()).contains("is being deployed");
        leader.kill();
        stage.cluster.awaitLeader(1);
        assertThat(stage.update(0, "back.put", "{'id':-1}").message()).contains("is being deployed");
        assertThat(stage.update(0, "front.later", "{'id':-1}").message()).contains("is being deployed");
        stage.update(0, "back.put", "{'id':1}").result();
        stage.cluster.group(2).forEach(Machine::resume);
        stage.cluster.await("the deployment", () -> !deployed.isEmpty());
        assertThat(deployed).singleElement().isInstanceOf(Answer.class);
        stage.awaitOutcome(0, "back.all", "{}", "1");
    }

    @Test
    void aRefusedDeploymentLeavesNoFenceInAnyGroup() {
        stage.update(0, "back.put", "{'id':-1}").result();
        assertThat(refusalOf(STRICTER)).contains("back.orders: cannot read a row");
        stage.update(0, "back.put", "{'id':-2}").result();
        stage.update(0, "front.send", "{'id':-3}").result();
    }

    @Test
    void aMessageWithANewConstantWaitsForItsReceiversDeployment() {
        waitsForTheOtherGroup("front.send", CANCELLED);
    }

    @Test
    void soDoesOneWithANewSubtype() {
        waitsForTheOtherGroup("front.send", BY_CARD);
    }

    @Test
    void andAHandlerThatPassesItToAnOldRead() {
        waitsForTheOtherGroup("front.queue", CANCELLED);
    }

    private void waitsForTheOtherGroup(String call, String order) {
        stage.upgradeAllBut(1, SECOND);
        stage.update(0, call, order).result();
        stage.runFor(2_000);
        assertThat(stage.read(0, "back.all", "{}").outcome()).isEqualTo("0");
        stage.cluster.deploy(SECOND, 1);
        stage.awaitOutcome(0, "front.show", 1, order);
        assertThat(stage.count(Counter.MESSAGES_FAILED)).isZero();
    }

    @Test
    void anOldCallerThatIsGivenSomethingNewIsRefusedForTheMoment() {
        String order = CANCELLED;
        stage.upgradeAllBut(0, SECOND);
        stage.update(3, "back.put", order).result();
        for (int node = 0; node < 9; node++) {
            Stage.Reply shown = stage.read(node, "front.show", 1);
            assertThat(shown.code()).isEqualTo("unavailable");
        }
        assertThat(stage.update(0, "front.careless", 1).code()).isEqualTo("unavailable");
        stage.cluster.deploy(SECOND, 1);
        stage.awaitOutcome(0, "front.show", 1, order);
    }

    @Test
    void onlyAConstantThatIsStoredBlocksARollback() {
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "back.put", CANCELLED).result();
        assertThat(refusalOf(FIRST)).contains("back.orders: cannot read a row", "CANCELLED");
        stage.update(0, "back.delete", 1).result();
        stage.cluster.deploy(FIRST, 1);
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "back.count", "'CANCELLED'").result();
        assertThat(refusalOf(FIRST)).contains("back.counts: cannot read a row");
    }

    @Test
    void noTimerBlocksARollbackOrItsQueueAndOneThatCannotRunIsKept() {
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "front.later", CANCELLED).result();
        stage.cluster.deploy(FIRST, 1);
        stage.runFor(6_000);
        stage.update(0, "front.send", "{'id':2}").result();
        stage.awaitOutcome(0, "back.all", "{}", "1");
        assertThat(stage.count(Counter.MESSAGES_FAILED)).isOne();
        stage.cluster.deploy(STRICTER, 1);
    }

    private String refusalOf(byte[] jar) {
        return stage.cluster.tryDeploy(0, jar, 1) instanceof Failure failure ? failure.message() : "accepted";
    }
}
