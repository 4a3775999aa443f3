package dev.stillframe.verifier;

import static dev.stillframe.verifier.Shop.FIRST;
import static dev.stillframe.verifier.Shop.SECOND;
import static dev.stillframe.verifier.Shop.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.proof.Proof;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Honest nodes make proofs that hold, whatever state the cluster is in, or say why they cannot. */
class ProvingTest {
    private final Shop shop = new Shop(1, 1);
    private final SimulatedCluster cluster = shop.cluster;
    private final Verifier verifier = shop.verifier(FIRST);

    @Test
    void everyNodeProvesRowsAbsencesAndRangesOfThreeGroups() throws InvalidProof {
        for (int node = 0; node < 9; node++) {
            ObjectNode answer = shop.page(node);
            Verified verified = verifier.verify(bytes(answer));

            assertThat(verified.call()).isEqualTo(new Proof.Call("front", "page", "[\"ink\", \"vellum\"]", "ada"));
            assertThat(verified.result()).contains("[41,0]", "quill/first", "ada");
            assertThat(verified.heights()).containsOnlyKeys("g0", "g1", "g2");
            assertThat(verified.subReads()).isEqualTo(5);
            assertThat(verified.frame()).hasToString(answer.get("frame").asText());
        }
    }

    @Test
    void aReadThatAsksForNoProofGetsNone() {
        Response plain = cluster.call(0, Request.read("front", "time", new byte[0], null));

        assertThatThrownBy(() -> verifier.verify(((Answer) plain).json())).hasMessageContaining("has no proof");
    }

    @Test
    void aReadThatFailsHasNoProof() {
        Failure refusal = (Failure) shop.ask(0, "front", "refuse", "");

        assertThat(refusal.code()).isEqualTo(Code.REJECTED);
        assertThat(refusal.message()).isEqualTo("closed");
        assertThat(refusal.position()).contains("token").doesNotContain("proof");
    }

    @Test
    void proofsHoldWhileTheRowsKeepChanging() throws InvalidProof {
        List<Response> answers = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            byte[] item = ("{\"name\": \"ink\", \"count\": " + i + "}").getBytes(UTF_8);
            cluster.submit(i % 9, Request.update("stock", "put", item, null), _ -> {});
            cluster.submit(i % 7, Shop.request("front", "page", "[\"ink\"]"), answers::add);
            cluster.timeline().runFor(1_700);
        }
        cluster.await("every answer", () -> answers.size() == 200);

        Set<String> results = new HashSet<>();
        for (Response answer : answers) {
            results.add(verifier.verify(bytes(Shop.tree(answer))).result());
        }
        assertThat(results).hasSizeGreaterThan(20);
    }

    @ParameterizedTest
    @EnumSource(Consistency.class)
    void everyConsistencyCanBeProvedAndTraced(Consistency consistency) throws InvalidProof {
        Request request = new Request(
                false, "front", "page", "[]".getBytes(UTF_8), null, 0, consistency, null, true, true, "ada", false);
        ObjectNode answer = Shop.tree(cluster.call(4, request));

        assertThat(answer.has("trace")).isTrue();
        assertThat(verifier.verify(bytes(answer)).subReads()).isEqualTo(3);
    }

    @Test
    void aNullShardKeyRunsOnTheSameShardAgain() throws InvalidProof {
        assertThat(verifier.verify(bytes(shop.prove(3, "stock", "which", "null")))
                        .result())
                .isEqualTo("0");
        assertThat(verifier.verify(bytes(shop.prove(6, "stock", "which", "null")))
                        .result())
                .isEqualTo("1");
    }

    @Test
    void theSpreadIsPartOfTheProvenCode() throws InvalidProof {
        Shop wide = new Shop(2, 4);

        assertThat(wide.verifier(FIRST).verify(bytes(wide.page(0))).subReads()).isEqualTo(1 + 8 + 2);
    }

    @Test
    void otherApplicationsJarsAreNotNeeded() throws InvalidProof {
        byte[] other = TestJars.compile("""
                @Application(name = "other", services = Other.class) @Service(name = "other") class Other {
                    @Exposed public static int one(Read cx) { return 1; }
                }""");
        cluster.deploy(other, 1);
        cluster.timeline().runFor(500_000);
        byte[] one = bytes(shop.prove(5, "other", "one", ""));

        assertThat(verifier.verify(bytes(shop.page(5))).result()).contains("[41,0]");
        assertThat(shop.verifier(other).verify(one).result()).isEqualTo("1");
        assertThatThrownBy(() -> verifier.verify(one)).hasMessageContaining("No jar was given for other");
    }

    @Test
    void aReadInTheMiddleOfAnUpgradeNeedsBothJars() throws InvalidProof {
        cluster.submitDeployment(0, SECOND, 1, _ -> {});
        // What g0 sends to g2 is slow, so g2 hears of the activation long after the others have.
        cluster.network().add(LinkFault.lag(Set.of(0), Set.of(6, 7, 8), 400_000));
        Verifier both = shop.verifier(FIRST, SECOND);
        for (int tries = 0; tries < 200; tries++) {
            byte[] answer = bytes(shop.page(4));
            String result = both.verify(answer).result();
            if (result.contains("first") && result.contains("second")) {
                assertThatThrownBy(() -> verifier.verify(answer)).hasMessageContaining(Release.versionOf(SECOND));
                assertThatThrownBy(() -> shop.verifier(SECOND).verify(answer))
                        .hasMessageContaining(Release.versionOf(FIRST));
                return;
            }
            cluster.timeline().runFor(20_000);
        }
        throw new AssertionError("no frame had both releases");
    }

    @Test
    void deadReplicasAreRoutedAround() throws InvalidProof {
        cluster.machine(3).cutPower();
        cluster.machine(6).pause();
        cluster.awaitLeader(1);
        cluster.awaitLeader(2);
        cluster.timeline().runFor(1_000_000);

        ObjectNode answer = shop.page(0);

        assertThat(answer.at("/proof/groups").findValuesAsText("node")).doesNotContain("g1-r0", "g2-r0");
        assertThat(verifier.verify(bytes(answer)).result()).contains("[41,0]");
    }

    @Test
    void aReplicaThatTrailsRelaysTheReadAndAnotherNodeProvesIt() throws InvalidProof {
        int follower = (cluster.awaitLeader(0).node() + 1) % 3;
        cluster.network().add(LinkFault.lag(cluster.nodes(node -> node < 3), Set.of(follower), 3_000_000));
        cluster.timeline().runFor(2_000_000);
        shop.put("ink", 7);

        ObjectNode answer = shop.page(follower);

        assertThat(answer.at("/proof/node").asText()).doesNotStartWith("g0");
        assertThat(verifier.verify(bytes(answer)).result()).contains("[7,0]");
    }

    @Test
    void withoutAMajorityOfSignersItIsRefusedByItsDeadline() {
        cluster.network().add(LinkFault.cut(Set.of(0), Set.of(4, 5)));
        long askedAt = cluster.timeline().nowMicros();

        assertThat(shop.ask(0, "front", "page", "[]"))
                .isEqualTo(new Failure(
                        Code.UNAVAILABLE,
                        "the proof ran out of time: g1 gave 1 of the 2 signatures that a certificate needs"));
        assertThat(cluster.timeline().nowMicros() - askedAt).isLessThan(1_010_000);
    }

    @Test
    void aTimeThatHasBeenCorrectedIsProved() throws InvalidProof {
        cluster.machines().forEach(machine -> machine.clocks().misset(-86_400_000_000L));
        cluster.timeline().runFor(2_000_000);

        assertThat(verifier.verify(bytes(shop.prove(4, "front", "time", "null")))
                        .result())
                .contains("2029-12-31T");
    }

    @Test
    void lostAndRepeatedMessagesCostTimeOnly() throws InvalidProof {
        cluster.network().add(new LinkFault(Set.of(0), cluster.nodes(node -> node >= 3), true, 0.1, 0.3, 0, 5_000));
        for (int i = 0; i < 20; i++) {
            assertThat(verifier.verify(bytes(shop.page(0))).result()).contains("[41,0]");
        }
    }

    @Test
    void aScanTooLongToFetchInOnePieceIsProvedUpToTheLimit() throws InvalidProof {
        for (int key = 0; key < 9; key++) {
            shop.update("stock-0", "blob", "" + key);
        }

        assertThat(verifier.verify(bytes(shop.prove(0, "front", "heavy", "3"))).result())
                .isEqualTo("" + (3 << 20));
        assertThat(shop.ask(0, "front", "heavy", "9").toString()).contains("OVER_BUDGET", "more than 8388608 bytes");
    }

    @Test
    void theKeysThatAMovedCallReadAreProved() throws InvalidProof {
        assertThat(verifier.verify(bytes(shop.prove(0, "front", "wide", "5000")))
                        .result())
                .isEqualTo("5000");
        assertThat(cluster.machine(0).replica().counters().get(Counter.CALLS_MOVED))
                .isOne();
        assertThat(shop.ask(0, "front", "wide", "10001").toString()).contains("OVER_BUDGET", "more than 10000 keys");
    }

    @Test
    void tooManyKeysAreRefused() {
        assertThat(shop.ask(3, "front", "wide", "10000")).isInstanceOf(Answer.class);
        assertThat(shop.ask(3, "front", "wide", "10001").toString()).contains("OVER_BUDGET", "more than 10000 keys");
    }

    @Test
    void aFloodOfProofsIsRefusedInPartAndEndsCleanly() {
        List<Response> responses = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            cluster.submit(0, Shop.request("front", "page", "[]"), responses::add);
        }
        cluster.await("every response", () -> responses.size() == 600);

        assertThat(responses).contains(Overload.PROOFS.failure("this node has too many proofs under way"));
        cluster.timeline().runFor(5_000_000);
        assertThat(shop.ask(0, "front", "page", "[]")).isInstanceOf(Answer.class);
    }
}
