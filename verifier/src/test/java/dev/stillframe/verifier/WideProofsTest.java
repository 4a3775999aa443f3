package dev.stillframe.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WideProofsTest {
    /** Every job of a worker takes as long as a wide proof's rows do. */
    @Test
    void thoseThatANodeHasNoTimeForAreRefusedAtOnceAndTheRestServed() {
        Shop shop = new Shop(1, 1);
        shop.cluster.machines().forEach(machine -> machine.processor().slowJobsBy(30_000));
        List<Response> responses = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            shop.cluster.submit(3, Shop.request("front", "wide", "3000"), responses::add);
        }
        shop.cluster.await("every response", () -> responses.size() == 60);

        assertThat(responses).filteredOn(Answer.class::isInstance).hasSizeGreaterThanOrEqualTo(6);
        assertThat(responses)
                .filteredOn(Failure.class::isInstance)
                .isNotEmpty()
                .allMatch(response -> ((Failure) response).code() == Code.OVERLOADED);
    }
}
