package dev.stillframe.server.lane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Request;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowCallsTest {
    private static final long MS = 1_000_000;
    private static final Request READ = Request.read("shop", "page", new byte[] {'1'}, "token");
    private static final Answer ANSWER = new Answer(new byte[0]);

    private final SlowCalls slow = new SlowCalls();
    private final MethodTally page = new MethodTally("shop", "page", 0);

    @Test
    void oneMethodCannotHideAnotherAndOldCallsGo() throws IOException {
        slow.offer(new MethodTally("shop", "cart", 0), READ, ANSWER, 11 * MS, 0);
        slow.offer(new MethodTally("shop", "quick", 0), READ, ANSWER, 9 * MS, 0);
        for (long ms : new long[] {50, 90, 20, 70, 60}) {
            slow.offer(page, READ, ANSWER, ms * MS, MS);
        }
        assertThat(keptAt(MS).findValuesAsText("took_us")).containsExactly("90000", "70000", "60000", "11000");
        assertThat(keptAt(SlowCalls.KEPT_NANOS + 1)).hasSize(3);
        assertThat(keptAt(SlowCalls.KEPT_NANOS + 2 * MS)).isEmpty();
    }

    @Test
    void whatItKeepsIsBounded() throws IOException {
        var large = Request.read("shop", "page", "x".repeat(1 << 20).getBytes(UTF_8), null);
        var over = new Failure(Code.OVER_BUDGET, "y".repeat(1 << 20))
                .withTrace("{\"methods\":[{\"calls\":1}],\"calls\":[" + "{\"calls\":[]},".repeat(999) + "{}]}");
        for (int method = 0; method < 100; method++) {
            slow.offer(new MethodTally("shop", "m" + method, 0), large, method % 2 == 0 ? over : ANSWER, 20 * MS, 0);
        }
        assertThat(keptAt(0)).hasSize(2 * SlowCalls.MOST_CALLS).allSatisfy(call -> {
            assertThat(call.toString().length()).isLessThan(3 * SlowCalls.MOST_TEXT_BYTES);
            assertThat(slow.again(call.get("id").asLong())).isNull();
        });
    }

    @Test
    void aReadIsTracedLaterAndAnUpdateNeverRunsAgain() throws IOException {
        slow.offer(page, READ, ANSWER, 30 * MS, 0);
        slow.offer(page, Request.update("shop", "page", new byte[0], null), ANSWER, 20 * MS, 0);
        assertThat(slow.again(1)).matches(again -> again.trace() && again.token() == null && !again.update());
        assertThat(slow.again(2)).isNull();

        slow.traced(1, ANSWER.withTrace("{\"end_us\":7}"));
        assertThat(keptAt(0).at("/0/trace/end_us").asInt()).isEqualTo(7);
    }

    @Test
    void aFloodOffersFewCallsButCountsAll() {
        long offered = LongStream.range(0, 100_000)
                .filter(call -> page.count(null, 10 * MS + 1000 * call, call))
                .count();
        assertThat(offered).isBetween(1L, 30L);
        assertThat(page.count(Code.OVERLOADED, 1_000 * MS, 0)).isFalse();
        assertThat(page.count(null, 10 * MS, 2_000 * MS)).isTrue();
        assertThat(page.calls()).isEqualTo(100_002);
        assertThat(page.failures()).containsOnlyKeys(Code.OVERLOADED);
    }

    private JsonNode keptAt(long nanos) throws IOException {
        return new ObjectMapper()
                .readTree(Json.object(out -> slow.write(100, nanos, out)))
                .get("slow");
    }
}
