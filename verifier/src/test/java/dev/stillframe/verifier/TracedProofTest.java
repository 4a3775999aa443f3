package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TracedProofTest {
    private static final Shop SHOP = new Shop(5, 3);

    private final Verifier verifier = SHOP.verifier(Shop.FIRST);

    @Test
    void aTraceMayBeRespelt() throws InvalidProof {
        ObjectNode answer = traced(SHOP.cluster);
        ObjectNode trace = answer.withObject("/trace");
        trace.set("service", trace.remove("service"));
        List.copyOf(trace.properties()).stream()
                .filter(field -> field.getValue().isNumber())
                .forEach(field -> trace.put(field.getKey(), field.getValue().asDouble()));

        assertThat(verifier.verify(answer.toPrettyString().getBytes(UTF_8)).hasUncheckedTrace())
                .isFalse();
    }

    @Test
    void aTraceCannotBeChangedTakenOutOrAdded() {
        List<Consumer<ObjectNode>> edits = List.of(
                answer -> answer.withObject("/trace/calls/0").put("service", "other"),
                answer -> answer.withArray("/trace/calls").remove(0),
                answer -> answer.putNull("trace"),
                answer -> answer.remove("trace"));
        for (Consumer<ObjectNode> edit : edits) {
            ObjectNode answer = traced(SHOP.cluster);
            edit.accept(answer);
            assertRefused(answer);
        }
        assertRefused(SHOP.page(0).set("trace", traced(SHOP.cluster).get("trace")));
    }

    private void assertRefused(ObjectNode answer) {
        assertThatThrownBy(() -> verifier.verify(Shop.bytes(answer)))
                .isInstanceOf(InvalidProof.class)
                .hasMessageContaining("the trace");
    }

    private static ObjectNode traced(SimulatedCluster cluster) {
        byte[] wanted = "[\"ink\"]".getBytes(UTF_8);
        return Shop.tree(cluster.call(
                0,
                new Request(
                        false, "front", "page", wanted, null, 0, Consistency.FRAME, null, true, true, "ada", false)));
    }
}
