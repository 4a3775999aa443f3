package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The tags of the stored fields that rollbacks have hidden since an application's last new jar. Nobody chose to give those
 * up, so an update that might lose one is refused.
 */
public final class RolledBackFields {
    private RolledBackFields() {}

    /** Notes that one release is about to replace another. */
    public static void note(WritableRows state, Placement deployed, Placement next) {
        if (deployed.release().equals(next.release())) {
            return;
        }
        byte[] key = keyOf(next.release());
        IntStream hidden =
                next.program().tagsSkippedIn(deployed.program()).stream().mapToInt(tag -> tag);
        int[] tags = IntStream.concat(tagsOf(state, next.release()), hidden)
                .distinct()
                .sorted()
                .toArray();
        if (tags.length > 0 && PastReleases.includes(state, next.release())) {
            state.put(key, new Encoder().ints(tags).toBytes());
        } else if (state.get(key) != null) {
            state.delete(key);
        }
    }

    public static boolean exist(Rows state, Release release) {
        return state.get(keyOf(release)) != null;
    }

    public static boolean includeAny(Rows state, Release release, Set<Integer> tags) {
        return tagsOf(state, release).anyMatch(tags::contains);
    }

    private static IntStream tagsOf(Rows state, Release release) {
        byte[] row = state.get(keyOf(release));
        return row == null ? IntStream.empty() : Arrays.stream(new Decoder(row).ints());
    }

    private static byte[] keyOf(Release release) {
        return StateKeys.Space.PAST_RELEASES
                .key()
                .string(release.application())
                .u8(0)
                .toBytes();
    }
}
