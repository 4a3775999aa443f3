package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.List;

/** The last versions of an application that a group has replaced, by which it tells a rollback from an upgrade. */
public final class PastReleases {
    private static final int KEPT = 32;

    private PastReleases() {}

    /** Notes the version that a release is about to replace. For a new application it begins an empty list. */
    public static void retireFor(WritableRows state, Release next) {
        add(
                state,
                next,
                Deployment.of(state.get(Deployment.key())).releases().stream()
                        .filter(active -> active.application().equals(next.application()))
                        .map(Release::version)
                        .toList());
    }

    /** Makes some versions of a release's application the newest on its list. */
    static void add(WritableRows state, Release next, List<String> newest) {
        List<String> versions = new ArrayList<>(of(state, next));
        versions.removeAll(newest);
        versions.addAll(newest);
        List<String> kept = versions.subList(Math.max(0, versions.size() - KEPT), versions.size());
        state.put(
                keyOf(next),
                new Encoder().list(kept, (version, out) -> out.string(version)).toBytes());
    }

    /** An application that Stillframe 0.1.0 deployed has no list, so any version may have run before. */
    public static boolean areKnown(Rows state, Release release) {
        return state.get(keyOf(release)) != null;
    }

    /** Whether it has run, in the history that the group has or in one that it lost. */
    public static boolean isRollback(Rows state, Release release) {
        return includes(state, release) || LostReleases.includes(state, release);
    }

    public static boolean includes(Rows state, Release release) {
        return of(state, release).contains(release.version());
    }

    /** Whether no other version of its application is known to have run, or may have. */
    public static boolean isOnly(Rows state, Release release) {
        return areKnown(state, release) && of(state, release).stream().allMatch(release.version()::equals);
    }

    /** The versions of every application that runs. */
    public static List<String> all(Rows state) {
        return Deployment.of(state.get(Deployment.key())).releases().stream()
                .flatMap(running -> of(state, running).stream())
                .toList();
    }

    /** The versions of a release's application, oldest first. */
    static List<String> of(Rows state, Release release) {
        byte[] row = state.get(keyOf(release));
        return row == null ? List.of() : new Decoder(row).list(Decoder::string);
    }

    private static byte[] keyOf(Release release) {
        return PlatformRow.PAST_RELEASES.key(release.application()).toBytes();
    }
}
