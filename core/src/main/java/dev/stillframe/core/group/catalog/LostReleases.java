package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.stream.Stream;

/**
 * The versions whose deployment a group has lost with its majority. It accepted each of them once, perhaps after updates that
 * made way for it and are lost too. So it takes them again as it would a rollback.
 */
public final class LostReleases {
    private static final byte[] KEY = PlatformRow.LOST_RELEASES.key().toBytes();

    private LostReleases() {}

    /** Notes what the other groups run, and have run. */
    public static void note(WritableRows state, List<String> running, List<String> past) {
        List<String> own = PastReleases.all(state);
        List<String> lost = Stream.concat(running.stream(), past.stream().filter(version -> !own.contains(version)))
                .distinct()
                .sorted()
                .toList();
        if (!lost.equals(of(state))) {
            state.put(
                    KEY,
                    new Encoder()
                            .list(lost, (version, out) -> out.string(version))
                            .toBytes());
        }
    }

    public static boolean includes(Rows state, Release release) {
        return of(state).contains(release.version());
    }

    private static List<String> of(Rows state) {
        byte[] row = state.get(KEY);
        return row == null ? List.of() : new Decoder(row).list(Decoder::string);
    }
}
