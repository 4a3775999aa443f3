package dev.stillframe.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.StepCost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void oneOfManyRowsIsRefusedBeforeItHasReadThem() throws InvalidProof {
        Shop shop = new Shop(1, 1);
        IntStream.range(0, 5).forEach(key -> shop.update("stock-0", "blob", "" + key));
        shop.prove(3, "front", "heavy", "5");
        shop.cluster.machines().forEach(machine -> machine.processor().slowJobsBy(60_000));
        List<Response> first = new ArrayList<>();
        shop.cluster.submit(3, Shop.request("front", "heavy", "5"), first::add);
        shop.cluster.timeline().runFor(90_000);

        assertThat(shop.ask(3, "front", "heavy", "5"))
                .isEqualTo(Overload.PROOFS.failure("this node has too many proofs under way for one of so many rows"));
        shop.cluster.await("the first", () -> !first.isEmpty());
        shop.verifier(Shop.FIRST).verify(Shop.bytes(Shop.tree(first.getFirst())));
        shop.verifier(Shop.FIRST).verify(Shop.bytes(shop.prove(3, "front", "heavy", "5")));
    }

    @Test
    void oneOfAMegabyteDoesNotWaitForALongRead() throws InvalidProof {
        Shop shop = new Shop(1, 1);
        IntStream.range(0, 5).forEach(key -> shop.update("stock-0", "blob", "" + key));
        shop.prove(3, "front", "heavy", "1");
        // A long read's first step only finds that it is long.
        AtomicBoolean begun = new AtomicBoolean();
        shop.cluster
                .machine(3)
                .processor()
                .priceSteps(call ->
                        !call.proof() && begun.getAndSet(true) ? new StepCost(500_000, 500_000) : StepCost.FREE);
        shop.cluster.submit(3, Request.read("front", "heavy", new byte[] {'5'}, null), _ -> {});
        shop.cluster.timeline().runFor(10_000);
        List<Response> proved = new ArrayList<>();

        shop.cluster.submit(3, Shop.request("front", "heavy", "1"), proved::add);
        shop.cluster.timeline().runFor(200_000);

        assertThat(proved).hasSize(1);
        shop.verifier(Shop.FIRST).verify(Shop.bytes(Shop.tree(proved.getFirst())));
    }

    /** Each node admits its share, and every replica of the group has to work on them all. */
    @ParameterizedTest
    @CsvSource({"wide, 3000", "wide, 1", "heavy, 2"})
    void soAreThoseThatTheSignersHaveNoTimeFor(String method, String argument) throws InvalidProof {
        Shop shop = new Shop(1, 1);
        shop.update("stock-0", "blob", "1");
        shop.update("stock-0", "blob", "2");
        shop.cluster.machines().forEach(machine -> machine.processor().slowJobsBy(30_000));
        List<Response> responses = new ArrayList<>();
        for (int i = 0; i < 90; i++) {
            shop.cluster.submit(i % 9, Shop.request("front", method, argument), responses::add);
        }
        shop.cluster.await("every response", () -> responses.size() == 90);

        assertThat(responses).anyMatch(Answer.class::isInstance);
        assertThat(responses)
                .filteredOn(Failure.class::isInstance)
                .isNotEmpty()
                .allMatch(response -> ((Failure) response).code() == Code.OVERLOADED);
        shop.cluster.timeline().runFor(2_000_000);
        assertThat(shop.cluster.machines())
                .allMatch(machine -> machine.replica().memory().heldBytes() == 0);
        shop.verifier(Shop.FIRST).verify(Shop.bytes(shop.prove(0, "front", method, argument)));
    }
}
