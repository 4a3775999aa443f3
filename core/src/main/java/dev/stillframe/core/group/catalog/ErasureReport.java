package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;

/**
 * What one group says of its {@link Erasures} as it agrees to a release. A deployment is known in every group by the stamp at which
 * the last of them agreed to it.
 *
 * @param activated the latest deployment that has checked this group's data and been activated there
 * @param erasedBy the latest deployment that has erased a field there which the release has again, or 0
 * @param returning the names of those fields
 */
public record ErasureReport(int group, long activated, long erasedBy, List<String> returning) {
    public static ErasureReport read(Decoder in) {
        return new ErasureReport(in.below(Integer.MAX_VALUE), in.i64(), in.i64(), in.list(Decoder::string));
    }

    public Encoder write(Encoder out) {
        return out.varint(group).i64(activated).i64(erasedBy).list(returning, (name, _) -> out.string(name));
    }

    /** If so, this group may still have the values that the other has erased. */
    public boolean hasMissedErasureOf(ErasureReport other) {
        return activated < other.erasedBy;
    }
}
