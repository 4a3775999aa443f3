package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import org.junit.jupiter.api.Test;

/** A record whose constructor refuses its own output cannot cross between nodes, and no caller can catch that. */
class UndecodableValuesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            record Shout(String text) {
                Shout {
                    if (text.endsWith("!")) { throw new IllegalArgumentException("it is loud already"); }
                    text += "!";
                }
            }

            @Service(name = "front") class Front {
                @Exposed public static int look(Read cx) {
                    try { return cx.call(Back::walk, new Shout("a")); } catch (ServiceError e) { return -1; }
                }

                @Exposed public static int change(Update cx) {
                    try { return cx.call(Back::walk, new Shout("a")); } catch (ServiceError e) { return -1; }
                }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> NEXT = Table.of("next", Integer.class, Integer.class);

                public static int walk(Read cx, Shout shout) {
                    int key = 0;
                    while (key < 50) { key = cx.get(NEXT, key).orElse(key + 1); }
                    return key;
                }
            }
            """);

    private final Stage stage = new Stage(JAR, 2);

    @Test
    void aCallThatMovesRefusesItsWholeRead() {
        Stage.Reply reply = stage.read(0, "front.look", "{}");

        assertThat(reply.outcome()).isEqualTo("service_error");
        // Only a move rebuilds the argument, and it does so before the call leaves.
        assertThat(reply.message()).contains("it is loud already");
        assertThat(stage.count(Counter.CALLS_MOVED)).isZero();
        assertThat(stage.read(3, "front.look", "{}").outcome()).isEqualTo("50");
    }

    @Test
    void anUpdatesCallRefusesTheUpdate() {
        assertThat(stage.update(0, "front.change", "{}").outcome()).isEqualTo("service_error");
    }
}
