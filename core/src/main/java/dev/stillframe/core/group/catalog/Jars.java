package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The jars in a group's state. An application's last few stay, since other groups or recent frames may run them. */
public final class Jars {
    private static final int KEPT = 3;
    /** Room for deployments that are under way, or were given up with no word to this group. */
    private static final int SPARE = 2;

    private Jars() {}

    public static byte @Nullable [] find(Rows state, Release release) {
        return state.get(key(release));
    }

    public static byte[] key(Release release) {
        return jarKey(release.application(), release.version());
    }

    /** Whether a jar is the one that a key names. */
    public static boolean belongsAt(byte[] key, byte[] jar) {
        byte[] version = new Encoder().string(Release.versionOf(jar)).toBytes();
        return key.length > version.length
                && Arrays.equals(key, key.length - version.length, key.length, version, 0, version.length);
    }

    /** @param spare whether to leave the last few in place until a deployment is known to go ahead */
    public static void store(WritableRows state, Release release, byte[] jar, boolean spare) {
        List<String> versions = versionsOf(state, release);
        versions.remove(release.version());
        versions.add(release.version());
        state.put(key(release), jar);
        keep(state, release, versions, spare ? KEPT + SPARE : KEPT);
    }

    /** Deletes the jars that a release's activation puts beyond the last few. */
    public static void trim(WritableRows state, Release release) {
        List<String> versions = versionsOf(state, release);
        versions.remove(release.version());
        versions.add(release.version());
        keep(state, release, versions, KEPT);
    }

    /** Deletes the jar of a deployment that was refused. */
    public static void remove(WritableRows state, Release release) {
        List<String> versions = versionsOf(state, release);
        if (!isActive(state, release.version()) && versions.remove(release.version())) {
            state.delete(key(release));
            keep(state, release, versions, versions.size());
        }
    }

    private static void keep(WritableRows state, Release release, List<String> versions, int most) {
        for (String old : List.copyOf(versions.subList(0, Math.max(0, versions.size() - most)))) {
            if (!isActive(state, old)) {
                versions.remove(old);
                state.delete(jarKey(release.application(), old));
            }
        }
        if (versions.isEmpty()) {
            state.delete(listKey(release));
        } else {
            state.put(
                    listKey(release),
                    new Encoder()
                            .list(versions, (version, out) -> out.string(version))
                            .toBytes());
        }
    }

    private static boolean isActive(Rows state, String version) {
        return Deployment.of(state.get(Deployment.key())).releases().stream()
                .anyMatch(running -> running.version().equals(version));
    }

    private static List<String> versionsOf(Rows state, Release release) {
        byte[] listed = state.get(listKey(release));
        return listed == null ? new ArrayList<>() : new Decoder(listed).list(Decoder::string);
    }

    private static byte[] listKey(Release release) {
        return PlatformRow.JAR_LIST.key(release.application()).toBytes();
    }

    private static byte[] jarKey(String application, String version) {
        return PlatformRow.JAR.key(application).string(version).toBytes();
    }
}
