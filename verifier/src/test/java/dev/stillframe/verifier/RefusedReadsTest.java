package dev.stillframe.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that a node would refuse has no valid proof, except in the formats of the releases that answered it. */
class RefusedReadsTest {
    private static final String SOURCE = """
            @Application(name = "bank", services = {Front.class, Bills.class}) class Bank {}
            record Look(@ShardKey Integer via, int owner) {}
            record Dated(int day, int owner) {}
            record Note(String text FIELD) {}
            record Name(String text) {
                @Override public boolean equals(Object other) { return other instanceof Name that && that.text.equalsIgnoreCase(text); }
                @Override public int hashCode() { return 0; }
            }
            record Post(String html, Set<Integer> tags) { Post { html += "!"; } }
            @Service(name = "front") class Front {
                @Exposed public static Post post(Read cx, Set<Name> names) {
                    return names.isEmpty() ? null : new Post("" + names.contains(new Name("ANN")), new LinkedHashSet<>(List.of(1, 2)).reversed());
                }
                @Exposed public static double echo(Read cx, double number) { return number; }
                @Exposed public static String pass(Read cx, Note note) { return "EDITION " + cx.askShard(1, Bills::edition, note).get(); }
            }
            @Service(name = "bills", shards = 2) class Bills {
                static final Table<Dated, Integer> DAYS = Table.of("days", Dated.class, Integer.class).shardedBy("owner");
                @Exposed public static int home(Read cx, @ShardKey int owner) { return cx.shard(); }
                @Exposed public static int get(Read cx, Look look) { return cx.get(DAYS, new Dated(7, look.owner())).orElse(0); }
                @Exposed public static int scan(Read cx, Look look) { return cx.scanPrefix(DAYS, 9, 7).size(); }
                @Exposed public static int open(Read cx, Look look) { return cx.scan(DAYS, new Dated(7, look.owner()), null, 9).size(); }
                public static String edition(Read cx, Note note) { return "EDITION"; }
            }
            """;
    private static final byte[] FIRST =
            TestJars.compile(SOURCE.replace("EDITION", "first").replace("FIELD", ""));
    private static final byte[] SECOND =
            TestJars.compile(SOURCE.replace("EDITION", "second").replace("FIELD", ", String colour"));

    private final SimulatedCluster cluster = SimulatedCluster.start(new Topology(3, 3), Limits.DEFAULTS, 1);
    private final Forger forger = Forger.of(cluster);
    private final Verifier verifier = new Verifier(
            new PublicKeys(
                    cluster.topology(),
                    IntStream.range(0, 9)
                            .mapToObj(node -> List.of(forger.publicKey(node)))
                            .toList()),
            Limits.DEFAULTS,
            List.of(FIRST, SECOND));

    RefusedReadsTest() {
        cluster.deploy(FIRST, 1);
        cluster.timeline().runFor(100_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"get", "scan"})
    void aLookupInTheWrongShard(String method) throws InvalidProof {
        ObjectNode answer = prove("bills-0", method, "{\"owner\": " + keyOf(1) + "}");
        assertThat(verifier.verify(Shop.bytes(answer)).result()).isEqualTo("0");

        answer.withObject("/proof/call")
                .put("service", "bills")
                .put("argument", "{\"via\": " + keyOf(0) + ", \"owner\": " + keyOf(1) + "}");

        assertHoldsByConsent(forger.inOlderFormat(answer), "0");
        assertHoldsOnlyInTheOlderFormat(answer, "0", "wrong shard");
    }

    @Test
    void aScanWithAnOpenEndHoldsUpToFormat3() throws InvalidProof {
        ObjectNode answer = prove("bills-0", "open", "{\"owner\": " + keyOf(0) + "}");
        answer.withObject("/proof/call")
                .put("service", "bills")
                .put("argument", "{\"via\": " + keyOf(0) + ", \"owner\": " + keyOf(0) + "}");

        assertHoldsByConsent(forger.inFormat3(answer), "0");
        assertHoldsOnlyInTheOlderFormat(answer, "0", "wrong shard");
    }

    @Test
    void soDoValuesThatChangedOnTheirWay() throws InvalidProof {
        ObjectNode answer = prove("front", "post", "[]");
        answer.withObject("/proof/call").put("argument", "[{\"text\": \"Ann\"}, {\"text\": \"ann\"}]");
        answer.putObject("result")
                .put("html", "false!!")
                .putArray("tags")
                .add(1)
                .add(2);
        String result = answer.get("result").toString();

        assertHoldsByConsent(forger.inFormat3(answer), result);
        assertHoldsOnlyInTheOlderFormat(answer, result, "takes this call");
    }

    @Test
    void anArgumentThatWasRoundedHoldsUpToFormat4() throws InvalidProof {
        ObjectNode answer = prove("front", "echo", "0.5");
        answer.withObject("/proof/call").put("argument", "0.50000000000000000001");

        assertThat(verifier.verify(forger.inFormat(4, answer)).result()).isEqualTo("0.5");
        assertHoldsOnlyInTheOlderFormat(answer, "0.5", "takes this call");
    }

    @Test
    void aNewFieldThatIsPassedToTheOlderJar() throws InvalidProof {
        cluster.submitDeployment(0, SECOND, 1, _ -> {});
        cluster.network().add(LinkFault.lag(Set.of(0), Set.of(6, 7, 8), 400_000));
        ObjectNode answer = prove("front", "pass", "{\"text\": \"a\"}");
        for (int tries = 0; tries < 200 && !answer.get("result").asText().equals("second first"); tries++) {
            cluster.timeline().runFor(20_000);
            answer = prove("front", "pass", "{\"text\": \"a\"}");
        }

        answer.withObject("/proof/call").put("argument", "{\"text\": \"a\", \"colour\": \"red\"}");

        assertHoldsByConsent(forger.inOlderFormat(answer), "\"second first\"");
        assertHoldsOnlyInTheOlderFormat(answer, "\"second first\"", "lacks one of its fields");
    }

    @Test
    void anOldProofOfAReadThatANodeStillAnswersNeedsNoConsent() throws InvalidProof {
        ObjectNode answer = prove("bills", "get", "{\"via\": 1, \"owner\": 1}");

        assertThat(verifier.verify(forger.inFormat3(answer)).doubt()).isNull();
        assertThat(verifier.verify(forger.inOlderFormat(answer)).doubt()).isNull();
    }

    private void assertHoldsByConsent(byte[] answer, String result) throws InvalidProof {
        assertThatThrownBy(() -> verifier.verify(answer))
                .hasMessageContainingAll("may be incomplete", "--allow-incomplete");
        Verified verified = verifier.allowingIncomplete().verify(answer);
        assertThat(verified.result()).isEqualTo(result);
        assertThat(verified.doubt()).contains("may be incomplete");
    }

    private void assertHoldsOnlyInTheOlderFormat(ObjectNode answer, String result, String refusal) throws InvalidProof {
        assertThat(verifier.allowingIncomplete()
                        .verify(forger.inOlderFormat(answer))
                        .result())
                .isEqualTo(result);
        assertThatThrownBy(() -> verifier.verify(forger.signedAfresh(answer)))
                .isInstanceOf(InvalidProof.class)
                .hasMessageContaining(refusal);
    }

    private int keyOf(int shard) {
        return IntStream.range(0, 64)
                .filter(key -> prove("bills", "home", "" + key).get("result").asInt() == shard)
                .findFirst()
                .orElseThrow();
    }

    private ObjectNode prove(String service, String method, String argument) {
        return Shop.tree(cluster.call(4, Shop.request(service, method, argument)));
    }
}
