package dev.stillframe.verifier;

import static dev.stillframe.verifier.Shop.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.Machine;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Format 1, which a cluster gives under cluster version 2. */
class ForgedExcerptTest extends ForgeryTest {
    private static final Pages PAGES = Pages.of(new Shop(3, 1, Version.FIRST));

    ForgedExcerptTest() {
        super(PAGES);
    }

    @Test
    void itIsTheFormatThatTheLastReleaseReads() {
        assertThat(answer.at("/proof/format").asInt()).isOne();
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
    void anOlderHeightOfOneGroup() {
        answer.withArray("/proof/groups").set(1, old.at("/proof/groups/1"));
        answer.withObject("/heights").set("g1", old.at("/heights/g1"));
        assertLieFails("the headers of g1 do not show that height");
    }

    @Test
    void anOldAnswerUnderANewFrame() {
        answer.setAll(old.deepCopy());
        answer.set("frame", page.get("frame"));
        assertLieFails("do not show that height");
    }

    @Test
    void anOldHeaderBeforeANewCertificate() {
        ArrayNode headers = answer.withArray("/proof/groups/1/headers");
        JsonNode signed = headers.get(headers.size() - 1);
        headers.removeAll().add(old.at("/proof/groups/1/headers/0")).add(signed);
        assertLieFails("the second header of g1 does not follow the first");
    }

    @Test
    void aFrameBetweenTwoBlocksNeedsBothHeadersAndIsSignedByItsNode() throws InvalidProof {
        ObjectNode between = countWithTwoHeaders();
        verifier.verify(bytes(between));

        answer.setAll(between.deepCopy());
        answer.withArray("/proof/groups/0/headers").remove(0);
        assertLieFails("the headers of g2 do not show that height");

        // The heights are the same a microsecond later, so only the node's signature can tell.
        between.put("frame", "" + (between.get("frame").asLong() + 1));
        assertThatThrownBy(() -> verifier.verify(bytes(between))).hasMessageContaining("is not as g0-r0 signed it");
    }

    /** A read of g2 alone. Groups seal the same stamps, unless one is late. */
    private ObjectNode countWithTwoHeaders() {
        return IntStream.range(0, 40)
                .mapToObj(this::countAfterALateSeal)
                .filter(count -> count.get("heights").has("g2")
                        && count.at("/proof/groups/0/headers").size() == 2)
                .findFirst()
                .orElseThrow();
    }

    private ObjectNode countAfterALateSeal(int round) {
        Machine late = shop.cluster.awaitLeader(2);
        late.pause();
        String item = "{\"name\": \"late-" + round + "\", \"count\": 1}";
        shop.cluster.submit(0, Request.update("stock", "put", item.getBytes(UTF_8), null), _ -> {});
        shop.cluster.timeline().runFor(30_000);
        late.resume();
        shop.cluster.timeline().runFor(1_000L * (round % 10));
        return shop.prove(0, "stock", "count", "\"absent-" + round + "\"");
    }
}
