package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.across.message.Stalled;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A skip succeeds only if its messages have left the queue. */
class SkippedQueueTest {
    @Test
    void itEndsWhenTheQueueIsGone() {
        Iterator<MessageAdmin.Answers> looks =
                List.of(waiting("a:b", 9, "busy"), waiting("a:c", 9, "busy")).iterator();

        SkippedQueue.await("a:b", Duration.ZERO, looks::next);
        assertThat(looks).isExhausted();
    }

    @Test
    void oneThatRunsOutOfMemoryHalfwayFails() {
        Iterator<MessageAdmin.Answers> looks = List.of(
                        waiting("a:b", 90, "busy"), waiting("a:b", 21, Stalled.SKIP_STOPPED + ": it fails"))
                .iterator();

        assertThatThrownBy(() -> SkippedQueue.await("a:b", Duration.ZERO, looks::next))
                .hasMessageContainingAll("21 messages of a:b still wait", "drop failed messages");
    }

    @Test
    void soDoesOneThatGetsNoFurther() {
        assertThatThrownBy(() -> SkippedQueue.await("a:b", Duration.ZERO, () -> waiting("a:b", 9, "g1 is full")))
                .hasMessage("9 messages of a:b still wait: g1 is full");
    }

    private static MessageAdmin.Answers waiting(String queue, int depth, String cause) {
        ObjectNode listing = JsonNodeFactory.instance.objectNode();
        listing.putArray("waiting")
                .addObject()
                .put("id", queue)
                .put("age_ms", Long.MAX_VALUE)
                .put("depth", depth)
                .put("cause", cause);
        return new MessageAdmin.Answers(List.of(listing), List.of());
    }
}
