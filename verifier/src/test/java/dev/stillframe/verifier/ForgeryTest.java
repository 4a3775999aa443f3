package dev.stillframe.verifier;

import static dev.stillframe.verifier.Shop.FIRST;
import static dev.stillframe.verifier.Shop.SECOND;
import static dev.stillframe.verifier.Shop.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.junit.jupiter.api.Test;

/** Nobody can edit an answer, and the node that made it cannot lie in it, although it can sign what it likes. */
class ForgeryTest {
    private static final Shop SHOP = new Shop(3, 1);
    private static final Verifier VERIFIER = SHOP.verifier(FIRST);
    private static final ObjectNode OLD = SHOP.page(0);
    private static final ObjectNode PAGE = pageAfterChanges();

    private final ObjectNode answer = PAGE.deepCopy();

    private static ObjectNode pageAfterChanges() {
        SHOP.put("ink", 51);
        for (int i = 0; i < 6; i++) {
            SHOP.put("pen-" + i, i);
        }
        return SHOP.page(0);
    }

    @Test
    void changingAnyByteOfTheAnswerFails() throws InvalidProof {
        byte[] json = bytes(answer);
        VERIFIER.verify(json);
        for (int at = 0; at < json.length; at++) {
            byte[] changed = json.clone();
            changed[at] ^= 1;
            assertThatThrownBy(() -> VERIFIER.verify(changed), "byte %d", at).isInstanceOf(InvalidProof.class);
        }
    }

    @Test
    void aLiarCannotChangeAnyByteOfTheRowsOrHeaders() throws IOException {
        ObjectNode group = answer.withObject("/proof/groups/1");
        byte[] rows = group.get("rows").binaryValue();
        for (int at = 0; at < rows.length; at++) {
            group.put("rows", flipped(rows, at));
            assertLieFails("the rows of g1");
        }
        group.put("rows", rows);
        ArrayNode headers = group.withArray("headers");
        for (int index = 0; index < headers.size(); index++) {
            byte[] header = headers.get(index).binaryValue();
            for (int at = 0; at < header.length; at++) {
                headers.set(index, flipped(header, at));
                assertLieFails("header");
            }
            headers.set(index, header);
        }
    }

    @Test
    void savingItWithAnotherToolIsNoChange() throws Exception {
        String saved = JsonMapper.builder()
                .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS, SerializationFeature.INDENT_OUTPUT)
                .build()
                .writeValueAsString(Shop.JSON.convertValue(answer, Map.class));
        assertThat(saved).contains("3.3333333333333335E9");
        saved = "\uFEFF"
                + saved.replace("3.3333333333333335E9", "3333333333.3333335").replace("\n", "\r\n");

        assertThat(VERIFIER.verify(saved.getBytes(UTF_8)).result()).contains("[51,0]");
    }

    @Test
    void aSecondResultCannotHideBehindTheFirst() {
        byte[] twice = answer.toString().replaceFirst("\\{", "{\"result\":0,").getBytes(UTF_8);

        assertThatThrownBy(() -> VERIFIER.verify(twice)).hasMessageContaining("Duplicate field 'result'");
    }

    @Test
    void anotherResult() {
        answer.withArray("/result/counts").set(1, 1);
        assertLieFails("the result is not what the code computes");
    }

    @Test
    void aRowLeftOutOfARange() {
        answer.withArray("/result/names").remove(0);
        assertLieFails("the result is not what the code computes");
    }

    @Test
    void anotherCountOfSubReads() {
        answer.put("sub_reads", 4);
        assertLieFails("5 sub-reads, not 4");
    }

    @Test
    void anotherHeight() {
        answer.withObject("/heights").put("g1", answer.at("/heights/g1").asLong() + 1);
        assertLieFails("the proof shows the heights");
    }

    @Test
    void aGroupLeftOut() {
        answer.withArray("/proof/groups").remove(2);
        assertLieFails("the proof shows the heights");

        answer.withObject("/heights").remove("g2");
        assertLieFails("the read needs g2, which the proof leaves out");
    }

    @Test
    void anOlderHeightOfOneGroup() {
        answer.withArray("/proof/groups").set(1, OLD.at("/proof/groups/1"));
        answer.withObject("/heights").set("g1", OLD.at("/heights/g1"));
        assertLieFails("the headers of g1 do not show that height");
    }

    @Test
    void anOldAnswerUnderANewFrame() {
        answer.setAll(OLD.deepCopy());
        answer.set("frame", PAGE.get("frame"));
        assertLieFails("do not show that height");
    }

    @Test
    void anOldHeaderBeforeANewCertificate() {
        ArrayNode headers = answer.withArray("/proof/groups/1/headers");
        JsonNode signed = headers.get(headers.size() - 1);
        headers.removeAll().add(OLD.at("/proof/groups/1/headers/0")).add(signed);
        assertLieFails("the second header of g1 does not follow the first");
    }

    @Test
    void aFrameBetweenTwoBlocksNeedsBothHeadersAndIsSignedByItsNode() throws InvalidProof {
        ObjectNode between = countWithTwoHeaders();
        VERIFIER.verify(bytes(between));

        answer.setAll(between.deepCopy());
        answer.withArray("/proof/groups/0/headers").remove(0);
        assertLieFails("the headers of g2 do not show that height");

        // The heights are the same a microsecond later, so only the node's signature can tell.
        between.put("frame", "" + (between.get("frame").asLong() + 1));
        assertThatThrownBy(() -> VERIFIER.verify(bytes(between))).hasMessageContaining("is not as g0-r0 signed it");
    }

    @Test
    void anotherGroupsEvidence() {
        ObjectNode other = answer.withObject("/proof/groups/2").deepCopy().put("group", "g1");
        answer.withArray("/proof/groups").set(1, other);
        assertLieFails("which is in another group");
    }

    @Test
    void aCertificateShortOfAMajority() {
        answer.withArray("/proof/groups/1/certificate").remove(0);
        assertLieFails("the certificate of g1 has 1 of the 2 signatures");
    }

    @Test
    void aRepeatedSigner() {
        ArrayNode certificate = answer.withArray("/proof/groups/1/certificate");
        certificate.set(1, certificate.get(0));
        assertLieFails("twice");
    }

    @Test
    void oneSignatureUnderTwoNames() {
        answer.withObject("/proof/groups/1/certificate/1")
                .set("signature", answer.at("/proof/groups/1/certificate/0/signature"));
        assertLieFails("did not make");
    }

    @Test
    void anotherArgument() {
        answer.withObject("/proof/call").put("argument", "[\"nib\", \"vellum\"]");
        assertLieFails("the result is not what the code computes");
    }

    @Test
    void anotherCaller() {
        answer.withObject("/proof/call").put("caller", "eve");
        assertLieFails("the result is not what the code computes");
    }

    @Test
    void anUpdateInThePlaceOfARead() {
        answer.withObject("/proof/call").put("service", "stock").put("method", "put");
        assertLieFails("no release that the proof names takes this call of stock.put");
    }

    @Test
    void anotherShardForANullKey() {
        answer.setAll(SHOP.prove(3, "stock", "which", "null"));
        answer.put("result", 1);
        assertLieFails("the result is not what the code computes");
    }

    @Test
    void aHiddenRowIsNoExceptionThatAServiceCouldCatch() {
        answer.setAll(SHOP.prove(0, "front", "careful", "\"pen-0\""));
        String neighbour = IntStream.range(1, 6)
                .mapToObj(i -> "\"pen-" + i + "\"")
                .filter(name -> SHOP.prove(0, "front", "careful", name).get("heights").properties().stream()
                        .allMatch(height -> answer.get("heights").has(height.getKey())))
                .findFirst()
                .orElseThrow();
        answer.put("result", -1).withObject("/proof/call").put("argument", neighbour);
        assertLieFails("that the proof leaves out");
    }

    @Test
    void anotherJar() {
        assertThatThrownBy(() -> SHOP.verifier(SECOND).verify(bytes(answer)))
                .hasMessageContaining("No jar was given for shop (SHA-256 " + Release.versionOf(FIRST));
    }

    @Test
    void anotherClustersKeys() {
        assertThatThrownBy(() -> new Shop(4, 1).verifier(FIRST).verify(bytes(answer)))
                .hasMessageContaining("is from another cluster");
    }

    @Test
    void aLaterFormat() {
        answer.withObject("/proof").put("format", 2).put("more", true);

        assertThatThrownBy(() -> VERIFIER.verify(bytes(answer)))
                .hasMessage("the proof has format 2, and this release reads 1");
    }

    @Test
    void retiredKeysStillCheckOldProofs() throws InvalidProof {
        byte[] replacement = new Ed25519PrivateKeyParameters(new byte[32])
                .generatePublicKey()
                .getEncoded();
        List<List<byte[]>> keys = IntStream.range(0, 9)
                .mapToObj(node -> List.of(replacement, SHOP.publicKey(node)))
                .toList();
        Verifier later = new Verifier(new PublicKeys(SHOP.cluster.topology(), keys), Limits.DEFAULTS, List.of(FIRST));

        assertThat(later.verify(bytes(answer)).result()).contains("[51,0]");
    }

    @Test
    void mangledAnswersAreRefusedAndNothingElseIsThrown() throws IOException {
        SplittableRandom random = new SplittableRandom(5);
        List<JsonNode> oddities = new ArrayList<>();
        Shop.JSON
                .readTree(
                        "[null, true, -1, 1e400, 0.5, 99999999999999999999, \"\", \"g9\", \"AA==\", \"\\ud800\", [], [[]], {}]")
                .forEach(oddities::add);
        for (int round = 0; round < 1500; round++) {
            ObjectNode mangled = PAGE.deepCopy();
            mangle(mangled, oddities, random);
            byte[] json = Shop.JSON.writeValueAsBytes(mangled);
            byte[] input = round % 5 == 0 ? Arrays.copyOf(json, random.nextInt(json.length)) : json;
            if (input.length < json.length || !mangled.equals(PAGE)) {
                assertThatThrownBy(() -> VERIFIER.verify(input), "round %d", round)
                        .isInstanceOf(InvalidProof.class);
            }
        }
    }

    /** Removes or replaces one value at a random place, or cuts and scrambles the bytes that it spells. */
    private static void mangle(JsonNode parent, List<JsonNode> oddities, SplittableRandom random) {
        int index = random.nextInt(parent.size());
        String name =
                parent.isObject() ? List.copyOf(parent.properties()).get(index).getKey() : "";
        name = parent.has("proof") && random.nextInt(4) > 0 ? "proof" : name;
        name = parent.has("groups") && random.nextBoolean() ? "groups" : name;
        JsonNode child = parent.isObject() ? parent.get(name) : parent.get(index);
        if (!child.isEmpty() && random.nextInt(8) > 0) {
            mangle(child, oddities, random);
            return;
        }
        JsonNode other = child.asText().length() > 80 && random.nextInt(4) > 0
                ? scrambled(child.asText(), random)
                : oddities.get(random.nextInt(oddities.size()));
        boolean remove = random.nextInt(6) == 0;
        if (parent instanceof ObjectNode object) {
            var _ = remove ? object.remove(name) : object.replace(name, other);
        } else if (parent instanceof ArrayNode array) {
            var _ = remove ? array.remove(index) : array.set(index, other);
        }
    }

    private static JsonNode scrambled(String base64, SplittableRandom random) {
        byte[] bytes = Base64.getDecoder().decode(base64);
        bytes = random.nextBoolean() ? bytes : Arrays.copyOf(bytes, 1 + random.nextInt(2 * bytes.length));
        for (int changes = random.nextInt(4); changes >= 0; changes--) {
            bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
        }
        return TextNode.valueOf(Base64.getEncoder().encodeToString(bytes));
    }

    /** A read of g2 alone. Groups seal the same stamps, unless one is late. */
    private static ObjectNode countWithTwoHeaders() {
        return IntStream.range(0, 40)
                .mapToObj(ForgeryTest::countAfterALateSeal)
                .filter(count -> count.get("heights").has("g2")
                        && count.at("/proof/groups/0/headers").size() == 2)
                .findFirst()
                .orElseThrow();
    }

    private static ObjectNode countAfterALateSeal(int round) {
        Machine late = SHOP.cluster.awaitLeader(2);
        late.pause();
        String item = "{\"name\": \"late-" + round + "\", \"count\": 1}";
        SHOP.cluster.submit(0, Request.update("stock", "put", item.getBytes(UTF_8), null), _ -> {});
        SHOP.cluster.timeline().runFor(30_000);
        late.resume();
        SHOP.cluster.timeline().runFor(1_000L * (round % 10));
        return SHOP.prove(0, "stock", "count", "\"absent-" + round + "\"");
    }

    private static byte[] flipped(byte[] bytes, int at) {
        byte[] changed = bytes.clone();
        changed[at] ^= (byte) (1 << at % 8);
        return changed;
    }

    private void assertLieFails(String why) {
        assertThatThrownBy(() -> VERIFIER.verify(SHOP.signedByALiar(answer)))
                .isInstanceOf(InvalidProof.class)
                .hasMessageContaining(why);
    }
}
