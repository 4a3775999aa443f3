package dev.stillframe.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RowCacheTest {
    private static final byte[] KEY = {1, 2, 3};
    private static final byte[] VALUE = {9};

    private final RowCache cache = new RowCache(4096, false);

    @Test
    void aRowServesFramesFromItsOwnOnIfNoChangesWereMissedSince() {
        cache.put(1, KEY, 7, VALUE, 20);

        assertThat(get(1, KEY, 7, 20, 20)).isEqualTo(VALUE);
        assertThat(get(1, KEY, 7, 0, 99)).isEqualTo(VALUE);
        assertThat(get(1, KEY, 7, 0, 19)).isNull();
        assertThat(get(1, KEY, 7, 21, 99)).isNull();
        assertThat(get(2, KEY, 7, 0, 99)).isNull();
    }

    @Test
    void anAbsenceIsNotAnEmptyValue() {
        cache.put(1, KEY, 7, null, 20);
        assertThat(get(1, KEY, 7, 0, 20)).isSameAs(RowCache.ABSENT);

        cache.put(1, KEY, 7, new byte[0], 20);
        assertThat(get(1, KEY, 7, 0, 20)).isEmpty();
        assertThat(get(1, KEY, 7, 0, 20)).isNotSameAs(RowCache.ABSENT);
    }

    @Test
    void aRowThatArrivesAfterItsChangeIsNotKept() {
        cache.changed(1, 7, 25);
        cache.put(1, KEY, 7, VALUE, 20);

        assertThat(get(1, KEY, 7, 0, 30)).isNull();
    }

    @Test
    void aRowInUseOutlivesAFloodOfOthers() {
        cache.put(1, KEY, 7, VALUE, 20);
        for (int other = 8; other < 2_000; other++) {
            cache.put(1, new byte[] {(byte) other}, other * 0x9E3779B1, new byte[100], 20);
            assertThat(get(1, KEY, 7, 0, 20)).isEqualTo(VALUE);
        }
        assertThat(cache.usedBytes()).isLessThanOrEqualTo(4096);
    }

    /** A tiny ring that wraps often, hashes that collide, and rows that arrive late or before their changes. */
    @Test
    void whateverItReturnsIsTheRowAtThatFrame() {
        SplittableRandom random = new SplittableRandom(1);
        List<TreeMap<Long, Optional<byte[]>>> versions = new ArrayList<>();
        for (int row = 0; row < 60; row++) {
            versions.add(new TreeMap<>(Map.of(0L, Optional.empty())));
        }
        ArrayDeque<Integer> unheard = new ArrayDeque<>();
        int hits = 0;
        for (long stamp = 1; stamp < 20_000; stamp++) {
            int changed = random.nextInt(versions.size());
            byte[] value = new byte[random.nextInt(200)];
            random.nextBytes(value);
            versions.get(changed).put(stamp, random.nextInt(5) == 0 ? Optional.empty() : Optional.of(value));
            unheard.add(changed);
            while (!unheard.isEmpty() && random.nextInt(3) > 0) {
                long changedAt = stamp - unheard.size() + 1;
                int row = unheard.remove();
                cache.changed(row % 2, row % 14 / 2, changedAt);
            }
            for (int i = 0; i < 6; i++) {
                int row = random.nextInt(random.nextBoolean() ? 4 : versions.size());
                byte[] key = {(byte) (row / 2)};
                long frame = Math.max(0, stamp - random.nextInt(8));
                byte[] truth = versions.get(row).floorEntry(frame).getValue().orElse(null);
                byte[] cached = frame <= stamp - unheard.size() ? get(row % 2, key, row % 14 / 2, 0, frame) : null;
                if (cached == null) {
                    cache.put(row % 2, key, row % 14 / 2, truth, frame);
                } else {
                    assertThat(cached == RowCache.ABSENT ? null : cached).isEqualTo(truth);
                    hits++;
                }
            }
        }
        assertThat(hits).isGreaterThan(5_000);
    }

    private byte[] get(int group, byte[] key, int hash, long oldest, long frame) {
        return RowCache.copy(cache.find(group, key, hash, oldest, frame));
    }
}
