package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A string is shared among callees for nothing, until the platform has to encode it for each. */
class UncountedWorkTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            record Node(int id, String text) {}
            @Service(name = "front") class Front {
                static List<Node> nodes(int count, int length) {
                    String text = "x".repeat(length);
                    List<Node> nodes = new ArrayList<>();
                    for (int id = 1; id <= count; id++) { nodes.add(new Node(id, text)); }
                    return nodes;
                }
                @Exposed public static int tree(Read cx, int children) { return cx.call(Front::walk, new Node(-children, "")); }
                @Recursive public static int walk(Read cx, Node node) {
                    return node.id() > 0 ? 0 : cx.askEach(Front::walk, nodes(-node.id(), 640_000)).get().size();
                }
                @Exposed public static int ask(Update cx, int questions) {
                    return cx.askEach(Back::look, nodes(questions, 100_000)).get().size();
                }
            }
            @Service(name = "back") class Back {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

                public static int look(Read cx, Node node) { return cx.get(ROWS, node.id()).orElse("").length(); }
            }
            """);

    @Test
    void comparingRecursiveCallsCostsSteps() {
        Stage stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.STEPS, 1_000_000));

        assertThat(stage.readWithin(5_000, 0, "front.tree", 5).outcome()).isEqualTo("5");
        assertThat(stage.readWithin(5_000, 0, "front.tree", 150).message()).contains("steps = 1000000");
    }

    @Test
    void theQuestionsOfUpdatesThatWaitTakeRoom() {
        Stage stage = new Stage(JAR, 2, Limits.DEFAULTS, 128 << 20, 1);
        Machine leader = stage.cluster.awaitLeader(0);
        assertThat(stage.update(leader.node(), "front.ask", 20).outcome()).isEqualTo("20");
        stage.cluster.group(1).forEach(Machine::kill);

        List<Stage.Reply> replies = Stream.generate(() -> stage.startUpdate(leader.node(), "front.ask", 20, null))
                .limit(30)
                .toList();
        long most = 0;
        for (int i = 0; i < 20; i++) {
            stage.runFor(40);
            most = Math.max(most, HeldArrays.bytesOf(leader));
        }

        assertThat(most).isBetween(2L << 20, 24L << 20);
        assertThat(replies).anyMatch(reply -> stage.await(reply).message().contains("has read and asks"));
    }
}
