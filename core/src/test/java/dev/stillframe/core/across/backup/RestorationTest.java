package dev.stillframe.core.across.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.move.Retirement;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RestorationTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyGroupCountsOnFromFarBeyondTheBusiest() {
        AppliedBlock quiet = counted(5);
        long busiest = 1L << 42;
        var restoration =
                new Restoration(1, List.of(quiet.header(), counted(busiest).header()), random);

        assertThat(countOf(AppliedBlock.of(restoration.firstCheckpoint(quiet)))).isGreaterThan(busiest + (1L << 36));
    }

    @Test
    void idsStayExactInJsonForFiveRestoresInARowAndPositiveForHundreds() {
        AppliedBlock block = counted(1_000_000_000);
        for (int restores = 1; restores <= 500; restores++) {
            long before = countOf(block);
            block = AppliedBlock.of(new Restoration(restores, List.of(block.header()), random).firstCheckpoint(block));

            long mostId = restores <= 5 ? 1L << 53 : Long.MAX_VALUE;
            assertThat(countOf(block)).isBetween(before + (1L << 36), mostId / Topology.MOST_GROUPS);
        }
    }

    /** The cluster that was backed up may have added a group of the same number. */
    @Test
    void aGroupThatIsAddedLaterCountsFromBeyondTheLeapToo() {
        AppliedBlock saved = counted(5);
        AppliedBlock restored =
                AppliedBlock.of(new Restoration(1, List.of(saved.header()), random).firstCheckpoint(saved));

        AppliedBlock added = AppliedBlock.of(Founding.checkpointOf(Founding.of(restored)));

        assertThat(countOf(added)).isGreaterThanOrEqualTo(countOf(restored));
    }

    /** It named no epoch. */
    @Test
    void aRemovalThatTheLastReleaseBeganEnds() {
        Draft state = Snapshot.EMPTY.edit();
        state.put(PlatformRow.RETIREMENT.key().toBytes(), new byte[Long.BYTES]);
        AppliedBlock saved = AppliedBlock.of(
                Restoration.opening(Header.origin(Snapshot.EMPTY), 1, 1, new Tally(0, 0, 0, 0), state.commit()));

        var restored = new Restoration(1, List.of(saved.header()), random).firstCheckpoint(saved);

        assertThat(Retirement.hasBegun(restored.state())).isFalse();
    }

    private static long countOf(AppliedBlock block) {
        return block.header().tally().ids();
    }

    private static AppliedBlock counted(long ids) {
        var tally = new Tally(0, 0, 0, ids);
        return AppliedBlock.of(Restoration.opening(Header.origin(Snapshot.EMPTY), 1, 1, tally, Snapshot.EMPTY));
    }
}
