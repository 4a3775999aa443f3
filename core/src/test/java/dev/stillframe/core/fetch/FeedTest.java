package dev.stillframe.core.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.cache.RowCache;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.ledger.Written;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.wire.Encoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One row of a group whose height {@code h} is stamped {@code 10 * h}. */
class FeedTest {
    private static final int SLOT = 5;
    private static final byte[] KEY = {1};
    private static final int HASH = 7;
    private static final int MISS = -1;
    private static final long TABLE = Long.MIN_VALUE;

    private final Feed feed = new Feed(0, new RowCache(4096, false), new RowCache(4096, false));

    @BeforeEach
    void followFromHeightOne() {
        follow(1, 3);
        feed.remember(KEY, HASH, null, 20);
    }

    @Test
    void aRowIsReusedWithItsFramesHeightAsFarAsTheChangesAreKnown() {
        assertThat(reusedAt(19)).isEqualTo(MISS);
        assertThat(reusedAt(20)).isEqualTo(2);
        assertThat(reusedAt(29)).isEqualTo(2);
        assertThat(reusedAt(30)).isEqualTo(3);
        assertThat(reusedAt(31)).isEqualTo(MISS);

        follow(3, 4);
        assertThat(reusedAt(31)).isEqualTo(3);
    }

    @Test
    void aTableCountsAsChangedUpToAGapInTheStream() {
        assertThat(feed.changedAt(SLOT)).isEqualTo(10);

        follow(3, 6, 5);
        assertThat(feed.changedAt(SLOT)).isEqualTo(50);

        follow(8, 9);
        assertThat(feed.changedAt(SLOT)).isEqualTo(80);
    }

    @Test
    void aChangeEndsItsUse() {
        follow(3, 6, 5);

        assertThat(reusedAt(60)).isEqualTo(MISS);
    }

    @Test
    void soDoesAGapInTheChanges() {
        follow(4, 6);
        assertThat(reusedAt(60)).isEqualTo(MISS);

        feed.remember(KEY, HASH, null, 30);
        assertThat(reusedAt(60)).as("a late row from before the gap").isEqualTo(MISS);

        feed.remember(KEY, HASH, null, 40);
        assertThat(reusedAt(60)).isEqualTo(6);
    }

    @Test
    void repeatedAndOverlappingStretchesCountOnce() {
        follow(1, 5, 2);
        follow(1, 3, 2);

        assertThat(feed.height()).isEqualTo(5);
        assertThat(reusedAt(50)).isEqualTo(5);
    }

    @Test
    void aFrameWhoseHeightIsForgottenIsFetched() {
        follow(3, 1_000);

        assertThat(reusedAt(9_995)).isEqualTo(999);
        assertThat(reusedAt(25)).isEqualTo(MISS);
    }

    @Test
    void itPassesOnOnlyAStretchThatItHasWhole() {
        follow(3, 6, 5);
        assertThat(feed.after(4).blocks())
                .map(block -> block.written().keys()[0])
                .containsExactly(HASH, 0);

        follow(7, 9);
        assertThat(feed.after(6)).isNull();
        assertThat(feed.after(7).stamp()).isEqualTo(70);
    }

    @Test
    void aCopyLeavesOutTheRowsThatChangedWhileItWasOnItsWay() {
        Entry kept = copiedRow(1);
        Entry changed = copiedRow(2);
        feed.setCopied(TABLE, true);
        feed.receive(new Changes(
                3,
                30,
                List.of(new Changes.Block(
                        40, new Written.Builder().add(changed.key()).build()))));

        assertThat(feed.rememberAll(List.of(kept, changed), 30, 3)).isTrue();

        assertThat(feed.cached(kept.key(), StateKeys.hash(kept.key()), 40)).isEqualTo(kept.value());
        assertThat(feed.cached(changed.key(), StateKeys.hash(changed.key()), 40))
                .isNull();
    }

    @Test
    void aCopyFromBeforeAGapIsNotTaken() {
        feed.setCopied(TABLE, true);
        follow(4, 6);

        assertThat(feed.rememberAll(List.of(copiedRow(1)), 30, 3)).isFalse();
    }

    private static Entry copiedRow(int id) {
        return new Entry(new Encoder().i64(TABLE).u8(id).toBytes(), new byte[] {(byte) id});
    }

    /** The blocks after one height and up to another, of which some change the row. */
    private void follow(int after, int upTo, Integer... changing) {
        List<Changes.Block> blocks = IntStream.rangeClosed(after + 1, upTo)
                .mapToObj(height -> new Changes.Block(
                        10L * height,
                        List.of(changing).contains(height)
                                ? new Written(new int[] {HASH}, new int[] {SLOT})
                                : new Written(new int[1], new int[1])))
                .toList();
        feed.receive(new Changes(after, 10L * after, blocks));
    }

    private long reusedAt(long frame) {
        return feed.cached(KEY, HASH, frame) == null ? MISS : feed.heightAt(frame);
    }
}
