package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What an update's calls have read in the update's own shard, which must be unchanged when it commits. Where the keys are too
 * many, or are not known, it stands for all of the shard's rows.
 */
public final class OwnReadings {
    private static final long MOST_BYTES = 256 << 10;
    private static final Range ANY_ROW = new Range(new byte[0], new byte[0], 0, false);

    private final Set<Reading> readings = new LinkedHashSet<>();
    private long bytes;

    /** Notes that any row of a group may have been read. */
    void addAnyIn(int group) {
        readings.add(new Reading(group, ANY_ROW));
    }

    public void add(Reading reading) {
        if (isOfAnyRow(reading) || bytes > MOST_BYTES) {
            addAnyIn(reading.group());
        } else if (!reading.range().isEmpty() && readings.add(reading)) {
            bytes += reading.bytes() + Range.ROW_OVERHEAD_BYTES;
        }
    }

    private static boolean isOfAnyRow(Reading reading) {
        return reading.range().from().length == 0;
    }

    public List<Reading> toList() {
        return List.copyOf(readings);
    }

    /** In whichever group they were read: during a move two have the shard, under the same keys. */
    public List<Range> rangesIn(Shard shard) {
        if (readings.stream().noneMatch(OwnReadings::isOfAnyRow)) {
            return readings.stream().map(Reading::range).toList();
        }
        return shard.service().tables().stream()
                .map(table -> new Encoder(Long.BYTES).i64(shard.prefixOf(table)).toBytes())
                .map(prefix -> new Range(prefix, StateKeys.after(prefix), 1, false))
                .toList();
    }
}
