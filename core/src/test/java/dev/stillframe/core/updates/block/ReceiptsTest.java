package dev.stillframe.core.updates.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptsTest {
    private static final long SECOND = 1_000_000;
    private static final long LIFE = 10 * SECOND;
    private static final ReceiptTable SHELF = new ReceiptTable("auth", true);

    private final ReceiptIndex index = new ReceiptIndex();
    private Snapshot state = Snapshot.EMPTY;
    private Object branch = new Object();
    private long salt = 1;
    private long lifeMicros = LIFE;
    private long stepMicros = SECOND / 4;
    private long height;
    private long certifiedHeight;
    private long keyBytes;

    @Test
    void anyReplyComesBackAsItWas() {
        var random = new SplittableRandom(1);
        byte[] alphabet = "0000123456789-.e\"x\0".getBytes(UTF_8);
        List<byte[]> replies = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            byte[] reply = new byte[random.nextInt(i % 50 == 0 ? 700 : 30)];
            int letters = i % 3 == 0 ? 13 : i % 7 == 0 ? alphabet.length : alphabet.length - 1;
            for (int at = 0; at < reply.length; at++) {
                reply[at] = alphabet[random.nextInt(letters)];
            }
            replies.add(reply);
        }
        var out = new Encoder();
        var writer = new ReplyShapes.Writer();
        replies.forEach(reply -> writer.write(new Result.Value(reply), out));

        var in = new Decoder(out.toBytes());
        var reader = new ReplyShapes.Reader();
        replies.forEach(
                reply -> assertThat(((Result.Value) reader.read(in)).bytes()).isEqualTo(reply));
        assertThat(in.remaining()).isZero();
    }

    @Test
    void aKeyIsFoundForItsWholeLifeAndThenNothingIsLeftOfIt() {
        for (int block = 0; block < 120; block++) {
            commit(block * 300, 300);
            index.keepUp(view(), 5_000);
            int oldestAlive = Math.max(0, block - 40) * 300;
            for (int key = oldestAlive; key < (block + 1) * 300; key += 293) {
                assertThat(replyTo(key)).isEqualTo(reply(key));
            }
            assertThat(replyTo((block + 1) * 300)).isNull();
        }
        assertThat(replyTo(0)).isNull();

        for (int block = 0; block < 48; block++) {
            commit(0, 0);
        }
        index.keepUp(view(), 1);
        assertThat(state.rootHash()).isEqualTo(Snapshot.EMPTY.rootHash());
        assertThat(keyBytes).isZero();
        assertThat(index.bytes()).isZero();
    }

    @Test
    void aBlockThatTakesTheHeightOfADiscardedOneIsIndexedToo() {
        commit(0, 10);
        Snapshot before = state;
        commit(10, 10);
        certifiedHeight = 1;
        assertThat(replyTo(15)).isNotNull();

        state = before;
        height = 1;
        branch = new Object();
        commit(20, 10);

        assertThat(replyTo(15)).isNull();
        assertThat(replyTo(25)).isEqualTo(reply(25));
    }

    @Test
    void aKeyIsFoundThoughTheOnlyBlockThatWasIndexedHadMergedItAndIsDiscarded() {
        for (int key = 0; key < 3; key++) {
            commit(key, 1);
        }
        Snapshot before = state;
        commit(0, 0);
        certifiedHeight = 3;
        assertThat(SHELF.at(state, 1)).as("its first bundle, once merged").isEmpty();
        assertThat(replyTo(0)).isEqualTo(reply(0));

        state = before;
        height = 3;
        branch = new Object();

        assertThat(replyTo(0)).isEqualTo(reply(0));
    }

    /** A salted key has longer hashes, and its shard key's. */
    @ParameterizedTest
    @CsvSource({"0, 40", "1, 48"})
    void aLoginsKeyTakesFewBytesWithItsIndex(long salt, int bound) {
        this.salt = salt;
        for (int block = 0; block < 40; block++) {
            commit(block * 1_200, 1_200);
        }
        assertThat(keyBytes / 48_000).isLessThan(bound);
    }

    @Test
    void keysThatComeOneInABlockAreMergedAndKeepAllOfTheirReceipts() {
        stepMicros = SECOND / 100;
        // So that a sweep falls amid the times of a merged row.
        lifeMicros = LIFE + SECOND / 2;
        for (int key = 0; key < 1_000; key++) {
            salt = 2L * key + 1;
            commit(key, 1);
            if (key % 130 == 0) {
                index.keepUp(view(), Long.MAX_VALUE);
            }
        }
        assertThat(keyBytes / 1_000).isLessThan(75);
        for (int key = 0; key < 1_000; key++) {
            Receipt receipt = index.find(view(), SHELF, ReceiptId.of(identity(key)), _ -> true);
            assertThat(receipt).usingRecursiveComparison().isEqualTo(receipt(key, 2L * key + 1, key + 1));
        }

        for (int block = 0; block < 1_200; block++) {
            commit(0, 0);
            int oldestAlive = (int) (height - lifeMicros / stepMicros);
            assertThat(oldestAlive < 0 || oldestAlive >= 1_000 || replyTo(oldestAlive) != null)
                    .isTrue();
        }
        assertThat(state.rootHash()).isEqualTo(Snapshot.EMPTY.rootHash());
        assertThat(keyBytes).isZero();
    }

    @Test
    void aMergedRowIsDividedAmongHeirs() {
        SequencedMap<ReceiptId, Receipt> all = new LinkedHashMap<>();
        for (int key = 0; key < 9; key++) {
            all.put(ReceiptId.of(identity(key)), receipt(key, 2 * (key / 2) + 1, 7 + key / 2));
        }

        var parts = ReceiptBatch.divide(ReceiptBatch.of(all, true, 5), receipt -> receipt.height() == 8);

        assertThat(parts.values().stream().flatMap(part -> ReceiptBatch.all(part).stream()))
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactlyInAnyOrderElementsOf(all.values());
    }

    @Test
    void aQuietShelfHasASmallIndex() {
        commit(0, 1_000);
        index.keepUp(view(), Long.MAX_VALUE);

        assertThat(index.bytes()).isBetween(8_000L, 16_000L);
    }

    private void commit(int firstKey, int keys) {
        Draft draft = state.edit();
        height++;
        var receipts = new Receipts(draft, height, height * stepMicros, keyBytes);
        for (int key = firstKey; key < firstKey + keys; key++) {
            receipts.add(SHELF.shard(), identity(key), receipt(key, salt, height));
        }
        receipts.sweep((height - 1) * stepMicros, 0, lifeMicros);
        receipts.storeGathered();
        keyBytes = receipts.keyBytes();
        state = draft.commit();
        certifiedHeight = height;
    }

    private static Receipt receipt(int key, long salt, long height) {
        return new Receipt(
                new Fingerprint("storefront", "login", salt, key, key),
                OptionalLong.of(1_000_000 + key),
                0,
                height,
                height,
                null,
                new Result.Value(reply(key).getBytes(UTF_8)));
    }

    private ReceiptIndex.View view() {
        return new ReceiptIndex.View(state, height, certifiedHeight, 0, branch);
    }

    private @Nullable String replyTo(int key) {
        Receipt receipt = index.find(view(), SHELF, ReceiptId.of(identity(key)), _ -> true);
        return receipt == null ? null : new String(((Result.Value) receipt.result()).bytes(), UTF_8);
    }

    private static Identity identity(int key) {
        return new Identity.Key("key " + key);
    }

    private static String reply(int key) {
        return "{\"session\":" + key % 100 + ",\"tier\":\"GOLD\",\"region\":" + key % 8 + "}";
    }
}
