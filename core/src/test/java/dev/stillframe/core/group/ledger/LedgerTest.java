package dev.stillframe.core.group.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.checkpoint.PinnedState;
import dev.stillframe.core.group.state.Snapshot;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerTest {
    /** A window of one second and 1,000 bytes. */
    private static final Settings SETTINGS = new Settings(
            new Topology(1, 1),
            0,
            Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, 1_000),
            new byte[1],
            new byte[1],
            10_000);

    private final Ledger ledger = new Ledger(SETTINGS, block(0, 0, 0));

    @Test
    void aFrameMeansTheLastHeightStampedAtOrBeforeIt() {
        SplittableRandom random = new SplittableRandom(1);
        TreeMap<Long, Long> heights = new TreeMap<>(Map.of(0L, 0L));
        for (long height = 1; height <= 200; height++) {
            long stamp = heights.lastKey() + random.nextInt(1, 6);
            heights.put(stamp, height);
            append(stamp, 0);
            ledger.certify(height);
            for (long frame = 0; frame <= stamp; frame++) {
                assertThat(ledger.atFrame(frame).height())
                        .isEqualTo(heights.floorEntry(frame).getValue());
            }
        }
    }

    @Test
    void aFrameHasNoHeightUntilACertifiedBlockSealsIt() {
        append(10, 0);
        append(20, 0);
        ledger.certify(1);
        assertThat(ledger.atFrame(11)).isNull();

        ledger.certify(2);
        ledger.certify(1);
        assertThat(ledger.atFrame(11).height()).isEqualTo(1);
        assertThat(ledger.certified().height()).isEqualTo(2);
    }

    @Test
    void everyFrameOfTheWindowStaysAndNoOlderSnapshot() {
        for (long stamp : List.of(100_000L, 400_000L, 600_000L, 1_500_000L)) {
            append(stamp, 0);
        }
        ledger.certify(4);

        assertThat(ledger.atFrame(500_000).stamp()).isEqualTo(400_000);
        assertThat(ledger.atFrame(399_999)).isNull();
        assertThat(ledger.atHeight(1)).isNull();
    }

    @Test
    void tooManyBytesShortenTheWindowButNeverPastTheCertifiedHeight() {
        for (int stamp = 1; stamp <= 5; stamp++) {
            append(stamp, 400);
        }
        ledger.certify(1);
        assertThat(ledger.oldest().height()).isEqualTo(1);

        ledger.certify(5);
        assertThat(ledger.oldest().height()).isEqualTo(3);
        assertThat(ledger.retainedBytes()).isEqualTo(800);
    }

    @Test
    void aNewLeaderReplacesOnlyWhatWasNotCertified() {
        append(10, 1);
        append(20, 2);
        append(30, 4);
        ledger.certify(1);

        ledger.truncateFrom(2);
        append(15, 8);

        assertThat(ledger.atHeight(2).stamp()).isEqualTo(15);
        assertThat(ledger.retainedBytes()).isEqualTo(9);
        assertThatThrownBy(() -> ledger.truncateFrom(1)).hasMessage("the log lost certified height 1");
    }

    @Test
    void aLongReplayServesNothingUntilAHeightThatItKeptIsCertified() {
        for (int stamp = 1; stamp <= 50; stamp++) {
            append(stamp, 400);
            assertThat(ledger.retainedBytes()).isLessThanOrEqualTo(2_000);
        }
        ledger.certify(10);
        assertThat(ledger.certified().height()).isZero();
        assertThat(ledger.atFrame(0)).isNull();

        ledger.certify(50);
        assertThat(ledger.atFrame(50).height()).isEqualTo(50);
    }

    @Test
    void aReplayOfEmptyBlocksIsBoundedTooAndStartsAgainIfItsLogIsCutShort() {
        for (int stamp = 1; stamp <= 20_000; stamp++) {
            append(stamp, 0);
        }
        assertThat(ledger.oldest().height()).isGreaterThan(15_000);

        ledger.truncateFrom(100);

        assertThat(ledger.tip()).isSameAs(ledger.certified()).isSameAs(ledger.oldest());
    }

    @Test
    void aPinPaysForWhatIsCopiedLongAfterItsBlockWasCertified() {
        PinnedState pinned = ledger.pin(ledger.certified());
        Header header = block(1, 10, 0).header();
        var overlay = new Overlay(Snapshot.EMPTY);
        overlay.put(new byte[] {-1}, new byte[] {1});
        AppliedBlock late = AppliedBlock.after(ledger.tip(), header, overlay.changes(_ -> true), Changes.NONE);
        ledger.append(late);
        ledger.certify(1);
        long before = pinned.overwritten().getAsLong();

        late.take(new AppliedBlock.Outcome(Snapshot.EMPTY, 700));

        assertThat(pinned.overwritten().getAsLong()).isEqualTo(before + 700);
    }

    @Test
    void heightsHaveNoGapsAndStampsIncrease() {
        append(10, 0);

        assertThatThrownBy(() -> append(10, 0)).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> ledger.append(block(3, 20, 0))).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aPeersStateStartsANewWindow() {
        append(10, 5);

        ledger.reset(block(70, 700, 0));

        assertThat(ledger.atFrame(700).height()).isEqualTo(70);
        assertThat(ledger.atFrame(699)).isNull();
        assertThat(ledger.retainedBytes()).isZero();
    }

    @Test
    void olderHeightsKeepFewStatesAndWorkOutTheOthersAgain() {
        var settings = new Settings(new Topology(1, 1), 0, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 30);
        var busy = new Ledger(settings, block(0, 0, 0));
        List<AppliedBlock> made = new ArrayList<>();
        for (int height = 1; height <= 1_500; height++) {
            made.add(writing(busy.tip(), height * 10_000L, new byte[] {-1, (byte) height}));
            busy.append(made.getLast());
            busy.certify(height);
        }

        assertThat(busy.oldest().stamp()).isBetween(500_000L, 5_000_000L);
        List<AppliedBlock> window = LongStream.rangeClosed(busy.oldest().height(), 1_500)
                .mapToObj(busy::atHeight)
                .toList();
        assertThat(window.subList(window.size() - 25, window.size())).allMatch(AppliedBlock::hasState);
        assertThat(window.stream().filter(AppliedBlock::hasState)).hasSizeBetween(29, 33);
        assertThat(made).allMatch(AppliedBlock::hasState);
        assertThat(window.reversed()).allMatch(AppliedBlock::isSound);
    }

    /** A leader has a state for each block, and a follower for about one a second. */
    @ParameterizedTest
    @CsvSource({"1, 100", "1, 900", "1, 4000", "100, 100", "100, 900", "100, 4000"})
    void staleHeightsKeepFewerStatesAndNoGapTakesLongToWorkOut(int heightsPerState, int valueBytes) {
        var settings = new Settings(new Topology(1, 1), 0, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 30);
        var busy = new Ledger(settings, block(0, 0, 0));
        var random = new SplittableRandom(valueBytes);
        AppliedBlock model = block(0, 0, 0);
        for (int height = 1; height <= 3_000; height++) {
            byte[] key = {-1, (byte) random.nextInt(32), (byte) random.nextInt(256)};
            model = writing(model, height * 10_000L, key, Arrays.copyOf(key, valueBytes));
            busy.append(AppliedBlock.after(busy.tip(), model.header(), model.changes(), Changes.NONE));
            if (height % heightsPerState == 0) {
                var _ = busy.tip().state();
            }
            busy.certify(height);
        }

        assertThat(busy.oldest().stamp()).isBetween(15_500_000L, 20_000_000L);
        List<AppliedBlock> window = LongStream.rangeClosed(busy.oldest().height(), 3_000)
                .mapToObj(busy::atHeight)
                .toList();
        AppliedBlock kept = busy.oldest();
        int staleStates = 0;
        for (AppliedBlock block : window) {
            kept = block.hasState() ? block : kept;
            staleStates += block.hasState() && block.stamp() < 27_000_000 ? 1 : 0;
            AppliedBlock.Application rest = block.application();
            assertThat(rest.base()).isSameAs(kept.state());
            assertThat(rest.changes().stream().mapToInt(Changes::bytes).sum()).isLessThanOrEqualTo(512 << 10);
            assertThat(block.stamp() - kept.stamp()).isLessThan(block.stamp() < 28_000_000 ? 4_500_000 : 1_000_000);
        }
        assertThat(staleStates).isLessThanOrEqualTo(valueBytes == 900 ? 4 : 10);
        assertThat(window).allMatch(AppliedBlock::isSound);
    }

    private static AppliedBlock writing(AppliedBlock before, long stamp, byte[] key) {
        return writing(before, stamp, key, Long.toString(stamp).getBytes(StandardCharsets.UTF_8));
    }

    private static AppliedBlock writing(AppliedBlock before, long stamp, byte[] key, byte[] value) {
        Changes changes = new Changes.Builder().put(key, value).build();
        long height = before.height() + 1;
        var outcome = new AppliedBlock.Application(before.state(), List.of(changes), height).run(true);
        byte[] digest = before.digest();
        var header = new Header(
                Header.FORMAT,
                height,
                1,
                stamp,
                Regime.FIRST,
                Tally.ZERO,
                digest,
                digest,
                changes.hash(),
                outcome.state().rootHash());
        return AppliedBlock.of(header, changes, Changes.NONE, outcome);
    }

    private void append(long stamp, long copiedBytes) {
        ledger.append(block(ledger.tip().height() + 1, stamp, copiedBytes));
    }

    private static AppliedBlock block(long height, long stamp, long copiedBytes) {
        byte[] none = new byte[Sha256.BYTES];
        Header header = Header.ofCommands(height, 1, stamp, Tally.ZERO, none, none, Snapshot.EMPTY.rootHash());
        return AppliedBlock.of(
                header, Changes.NONE, Changes.NONE, new AppliedBlock.Outcome(Snapshot.EMPTY, copiedBytes));
    }

    @Test
    void aSmallDiskShortensTheWindowToo() {
        ledger.fitDisk(250);
        for (int stamp = 1; stamp <= 5; stamp++) {
            append(stamp, 100);
        }

        ledger.certify(5);

        assertThat(ledger.oldest().height()).isEqualTo(3);
    }
}
