package dev.stillframe.core.updates.block;

import static java.util.Arrays.compareUnsigned;

import dev.stillframe.core.group.ledger.Range;
import java.util.ArrayList;
import java.util.List;

/** Stretches of keys that a transaction's scans have found empty, so that later ones need not pass its deletes again. */
final class Gaps {
    private static final int MOST = 16;

    private record Gap(byte[] from, byte[] to) {}

    private final List<Gap> gaps = new ArrayList<>();

    /** The same scan, from the end of any gap in which it would begin. */
    Range skip(Range range) {
        byte[] from = range.from();
        byte[] to = range.to();
        for (Gap gap : gaps) {
            if (!range.backward() && holds(gap, from)) {
                from = gap.to();
            } else if (range.backward() && compareUnsigned(gap.from(), to) < 0 && compareUnsigned(to, gap.to()) <= 0) {
                to = gap.from();
            }
        }
        return new Range(from, to, range.limit(), range.backward());
    }

    /** Notes the first key that a scan found. */
    void note(Range range, byte[] first) {
        Gap gap = range.backward() ? new Gap(Range.of(first).to(), range.to()) : new Gap(range.from(), first);
        gaps.removeIf(old -> compareUnsigned(gap.from(), old.from()) <= 0 && compareUnsigned(old.to(), gap.to()) <= 0);
        add(gap);
    }

    /** Notes that a key has a row. */
    void fill(byte[] key) {
        for (Gap gap : gaps.isEmpty() ? List.<Gap>of() : List.copyOf(gaps)) {
            if (holds(gap, key)) {
                gaps.remove(gap);
                add(new Gap(gap.from(), key));
                add(new Gap(Range.of(key).to(), gap.to()));
            }
        }
    }

    private void add(Gap gap) {
        if (compareUnsigned(gap.from(), gap.to()) < 0) {
            gaps.add(gap);
        }
        if (gaps.size() > MOST) {
            gaps.removeFirst();
        }
    }

    private static boolean holds(Gap gap, byte[] key) {
        return compareUnsigned(gap.from(), key) <= 0 && compareUnsigned(key, gap.to()) < 0;
    }
}
