package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What {@code cx.now()} tells updates that share a frame, and so do not conflict. */
class UpdateTimeTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Clock.class, Far.class}) class Shop {}

            @Service(name = "clock") class Clock {
                static final Table<Integer, Long> TOUCHED = Table.of("touched", Integer.class, Long.class);

                record Touch(int key, int calls) {}

                @Exposed public static boolean touch(Update cx, Touch touch) {
                    long before = cx.get(TOUCHED, touch.key()).orElse(0L);
                    for (int call = 0; call < touch.calls(); ) { call = cx.call(Far::next, call); }
                    cx.put(TOUCHED, touch.key(), cx.now().toEpochMilli());
                    return cx.now().toEpochMilli() >= before;
                }
            }

            @Service(name = "far") class Far {
                public static int next(Read cx, int number) { return number + 1; }
            }
            """);

    private final Stage stage = new Stage(JAR, 2);

    @Test
    void itNeverGoesBackInTheHistoryOfARow() {
        var all = stage.cluster.nodes(_ -> true);
        stage.cluster.network().add(LinkFault.lag(all, all, 2_000));
        int door = stage.cluster.awaitLeader(0).node();
        var random = new SplittableRandom(1);
        List<Stage.Reply> replies = new ArrayList<>();
        for (int key = 0; key < 60; key++) {
            // The one that began first has more calls to make, and so commits last.
            replies.add(stage.startUpdate(door, "clock.touch", "{'key':" + key + ",'calls':6}", null));
            stage.runFor(random.nextInt(8));
            replies.add(stage.startUpdate(door, "clock.touch", "{'key':" + key + ",'calls':1}", null));
            stage.runFor(random.nextInt(60));
        }

        assertThat(replies).map(reply -> stage.await(reply).outcome()).containsOnly("true");
    }
}
