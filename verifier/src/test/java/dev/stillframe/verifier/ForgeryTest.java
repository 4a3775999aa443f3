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
abstract class ForgeryTest {
    /** A shop, and a page from before and from after some changes. */
    record Pages(Shop shop, Verifier verifier, ObjectNode old, ObjectNode page) {
        static Pages of(Shop shop) {
            ObjectNode old = shop.page(0);
            shop.put("ink", 51);
            for (int i = 0; i < 6; i++) {
                shop.put("pen-" + i, i);
            }
            return new Pages(shop, shop.verifier(FIRST), old, shop.page(0));
        }
    }

    final Shop shop;
    final Verifier verifier;
    final ObjectNode old;
    final ObjectNode page;
    final ObjectNode answer;

    ForgeryTest(Pages pages) {
        shop = pages.shop();
        verifier = pages.verifier();
        old = pages.old();
        page = pages.page();
        answer = page.deepCopy();
    }

    @Test
    void changingAnyByteOfTheAnswerFails() throws InvalidProof {
        assertEveryByteCounts(verifier, bytes(answer));
    }

    static void assertEveryByteCounts(Verifier verifier, byte[] json) throws InvalidProof {
        verifier.verify(json);
        for (int at = 0; at < json.length; at++) {
            byte[] changed = json.clone();
            changed[at] ^= 1;
            assertThatThrownBy(() -> verifier.verify(changed), "byte %d", at).isInstanceOf(InvalidProof.class);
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

        assertThat(verifier.verify(saved.getBytes(UTF_8)).result()).contains("[51,0]");
    }

    @Test
    void aSecondResultCannotHideBehindTheFirst() {
        byte[] twice = answer.toString().replaceFirst("\\{", "{\"result\":0,").getBytes(UTF_8);

        assertThatThrownBy(() -> verifier.verify(twice)).hasMessageContaining("Duplicate field 'result'");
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
        answer.setAll(shop.prove(3, "stock", "which", "null"));
        answer.put("result", 1);
        assertLieFails("the result is not what the code computes");
    }

    @Test
    void aHiddenRowIsNoExceptionThatAServiceCouldCatch() {
        answer.setAll(shop.prove(0, "front", "careful", "\"pen-0\""));
        String neighbour = IntStream.range(1, 6)
                .mapToObj(i -> "\"pen-" + i + "\"")
                .filter(name -> shop.prove(0, "front", "careful", name).get("heights").properties().stream()
                        .allMatch(height -> answer.get("heights").has(height.getKey())))
                .findFirst()
                .orElseThrow();
        answer.put("result", -1).withObject("/proof/call").put("argument", neighbour);
        assertLieFails("that the proof leaves out");
    }

    @Test
    void anotherJar() {
        assertThatThrownBy(() -> shop.verifier(SECOND).verify(bytes(answer)))
                .hasMessageContaining("No jar was given for shop (SHA-256 " + Release.versionOf(FIRST));
    }

    @Test
    void anotherClustersKeys() {
        assertThatThrownBy(() -> new Shop(4, 1).verifier(FIRST).verify(bytes(answer)))
                .hasMessageContaining("is from another cluster");
    }

    @Test
    void aLaterFormat() {
        answer.withObject("/proof").put("format", 6).put("more", true);

        assertThatThrownBy(() -> verifier.verify(bytes(answer)))
                .hasMessage("the proof has format 6, and this release reads 1 to 5");
    }

    @Test
    void retiredKeysStillCheckOldProofs() throws InvalidProof {
        byte[] replacement = new Ed25519PrivateKeyParameters(new byte[32])
                .generatePublicKey()
                .getEncoded();
        List<List<byte[]>> keys = IntStream.range(0, 9)
                .mapToObj(node -> List.of(replacement, shop.publicKey(node)))
                .toList();
        Verifier later = new Verifier(new PublicKeys(shop.cluster.topology(), keys), Limits.DEFAULTS, List.of(FIRST));

        assertThat(later.verify(bytes(answer)).result()).contains("[51,0]");
    }

    @Test
    void mangledAnswersAreRefusedAndNothingElseIsThrown() throws IOException {
        assertManglingFails(verifier, page);
    }

    static void assertManglingFails(Verifier verifier, ObjectNode page) throws IOException {
        SplittableRandom random = new SplittableRandom(5);
        List<JsonNode> oddities = new ArrayList<>();
        Shop.JSON
                .readTree(
                        "[null, true, -1, 1e400, 0.5, 99999999999999999999, \"\", \"g9\", \"AA==\", \"\\ud800\", [], [[]], {}]")
                .forEach(oddities::add);
        for (int round = 0; round < 1500; round++) {
            ObjectNode mangled = page.deepCopy();
            mangle(mangled, oddities, random);
            byte[] json = Shop.JSON.writeValueAsBytes(mangled);
            byte[] input = round % 5 == 0 ? Arrays.copyOf(json, random.nextInt(json.length)) : json;
            if (input.length < json.length || !mangled.equals(page)) {
                assertThatThrownBy(() -> verifier.verify(input), "round %d", round)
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

    static byte[] flipped(byte[] bytes, int at) {
        byte[] changed = bytes.clone();
        changed[at] ^= (byte) (1 << at % 8);
        return changed;
    }

    void assertLieFails(String why) {
        assertThatThrownBy(() -> verifier.verify(shop.signedByALiar(answer)))
                .isInstanceOf(InvalidProof.class)
                .hasMessageContaining(why);
    }
}
