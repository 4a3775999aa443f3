package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.updates.submit.Command;
import org.junit.jupiter.api.Test;

/** Timers from before and after a split keep their order, also if they fall due while their sender's group lacks the handler. */
class CodelessTimersTest {
    private static final String SOURCE = """
            @Application(name = "house", services = {Desk.class /*d , Doors.class d*/}) class House {}
            record Order(@ShardKey int door, String state) {}
            @Service(name = "desk") class Desk {
                /*h @Exposed public static void plan(Update cx, String state) {
                    for (int door = 0; door < 20; door++) { cx.sendAt(cx.now().plusSeconds(10), Doors::set, new Order(door, state)); }
                } h*/
                /*d @Exposed public static List<String> all(Read cx) { return cx.askAll(Doors::here, 0).get().stream().flatMap(List::stream).toList(); } d*/
            }
            /*d @Service(name = "doors", shards = 2) class Doors {
                static final Table<Integer, String> PAST = Table.of("past", Integer.class, String.class).shardedByKey();
                public static List<String> here(Read cx, int unused) { return cx.scan(PAST, null, null, 99).stream().map(Row::value).toList(); } d*/
                /*h public static void set(Update cx, Order order) { cx.put(PAST, order.door(), cx.get(PAST, order.door()).orElse("") + order.state()); } h*/
            /*d } d*/
            """;
    private static final byte[] NO_SERVICE = TestJars.compile(SOURCE);
    private static final byte[] NO_HANDLER = TestJars.compile(SOURCE.replaceAll("/\\*d|d\\*/", ""));
    private static final byte[] WHOLE = TestJars.compile(SOURCE.replaceAll("/\\*[dh]|[dh]\\*/", ""));

    private final Stage stage = new Stage(NO_SERVICE, 1);

    CodelessTimersTest() {
        stage.cluster.deploy(NO_HANDLER, 1);
        stage.cluster.deploy(WHOLE, 1);
        stage.update(0, "desk.plan", "'open'").result();
        stage.reshard(0, "doors", 4);
        stage.update(0, "desk.plan", "' shut'").result();
    }

    @Test
    void whileTheirServiceIsRolledBack() {
        stage.cluster.deploy(NO_SERVICE, 1);
        assertOrderAfterReturn();
    }

    @Test
    void whileTheirHandlerIsAboutToReturn() {
        stage.cluster.deploy(NO_HANDLER, 1);
        stage.administer(0, 0, new Command.Install(new Release("house", Release.versionOf(WHOLE), 1), WHOLE));
        assertOrderAfterReturn();
    }

    private void assertOrderAfterReturn() {
        stage.runFor(11_000);
        stage.cluster.deploy(WHOLE, 1);
        stage.runFor(1_000);
        assertThat(stage.read(0, "desk.all", "{}").result())
                .map(JsonNode::asText)
                .hasSize(20)
                .containsOnly("open shut");
        stage.assertUnharmed();
    }
}
