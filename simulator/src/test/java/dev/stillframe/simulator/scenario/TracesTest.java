package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.history.Json;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** The traces of calls that are large, fail or update, whichever node takes them. */
class TracesTest {
    private final Stage stage = new Stage(ApplicationJar.of(Probe.class), 2);

    @Test
    void aLargeTraceIsSummedByMethod() {
        JsonNode small = bodyOf(call(0, false, "walk", walkOf(999), true)).get("trace");
        JsonNode large = bodyOf(call(0, false, "walk", walkOf(1_000), true)).get("trace");

        assertThat(small.get("calls")).hasSize(999);
        assertThat(large.get("calls")).isEmpty();
        assertThat(large.get("summed").asBoolean()).isTrue();
        assertThat(large.at("/methods/0/calls").asInt()).isEqualTo(1_001);
        assertThat(large.at("/methods/0/rows").asInt()).isEqualTo(1_000);
    }

    @Test
    void aReadThatFailsShowsHowFarItCame() {
        for (int node = 0; node < 6; node++) {
            Response cycle =
                    call(node, false, "walk", "{'calls':[{'service':'cell-1','calls':[{'service':'cell-0'}]}]}", true);
            assertThat(((Failure) cycle).code()).isEqualTo(Code.CYCLE);
            assertThat(traceOf(cycle).at("/calls/0/service").asText()).isEqualTo("cell-1");
            assertThat(traceOf(cycle).at("/calls/0/error").asText()).isEqualTo("unfinished");
        }
        Response rejected = call(0, false, "walk", "{'calls':[{'service':'nowhere'}]}", true);
        assertThat(traceOf(rejected).get("error").asText()).isEqualTo("rejected");
    }

    @Test
    void aReadThatLacksAGroupShowsWhichCallWaits() {
        stage.cluster.group(1).forEach(machine -> machine.kill());
        stage.runFor(3_000);
        Response late = call(0, false, "walk", walkOf(1), true);

        assertThat(((Failure) late).code()).isEqualTo(Code.UNAVAILABLE);
        assertThat(traceOf(late).get("error").asText()).isEqualTo("unfinished");
    }

    @Test
    void aCallOverItsBudgetHasSumsThatNobodyAskedFor() {
        assertThat(traceOf(call(0, false, "walk", walkOf(10_001), false))
                        .at("/methods/0/calls")
                        .asInt())
                .isEqualTo(10_000);
        assertThat(traceOf(call(0, false, "spin", "{}", false))
                        .at("/methods/0/steps")
                        .asLong())
                .isGreaterThan(10_000_000);
        assertThat(call(0, false, "walk", walkOf(1), false).trace()).isNull();
    }

    @Test
    void anUpdatesTraceHasItsRunsAndItsReads() {
        for (int node = 0; node < 6; node++) {
            JsonNode trace = traceOf(call(node, true, "record", "{'key':'k','call':{'service':'cell-1'}}", true));
            assertThat(trace.get("runs").asInt()).isGreaterThanOrEqualTo(2);
            assertThat(trace.get("rounds").asInt()).isOne();
            assertThat(trace.at("/methods/0/method").asText()).isEqualTo("walk");
        }
        Response rejected = call(4, true, "record", "{'key':'k','call':{'service':'nowhere'}}", true);
        assertThat(((Failure) rejected).code()).isEqualTo(Code.REJECTED);
        assertThat(traceOf(rejected).get("runs").asInt()).isOne();
        stage.assertUnharmed();
    }

    private static String walkOf(int calls) {
        return "{'calls':" + Collections.nCopies(calls, "{'service':'cell-1','keys':['a']}") + "}";
    }

    private Response call(int node, boolean update, String method, String argument, boolean traced) {
        byte[] json = argument.replace('\'', '"').getBytes(UTF_8);
        return stage.cluster.call(
                node,
                new Request(
                        update,
                        "cell-0",
                        method,
                        json,
                        null,
                        0,
                        Consistency.FRAME,
                        null,
                        false,
                        traced,
                        "admin",
                        true));
    }

    private static JsonNode bodyOf(Response response) {
        return Json.parse(((Answer) response).json());
    }

    private static JsonNode traceOf(Response response) {
        assertThat(response.trace()).as(response.toString()).isNotNull();
        return Json.parse(response.trace().getBytes(UTF_8));
    }
}
