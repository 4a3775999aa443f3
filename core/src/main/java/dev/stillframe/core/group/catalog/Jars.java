package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The jars in a group's state. An application's last few stay, since other groups or recent frames may run them. */
public final class Jars {
    private static final int KEPT = 3;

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

    public static void store(WritableRows state, Release release, byte[] jar) {
        String application = release.application();
        byte[] listKey = StateKeys.Space.JARS.key().string(application).toBytes();
        byte[] listed = state.get(listKey);
        List<String> versions = listed == null ? new ArrayList<>() : new Decoder(listed).list(Decoder::string);
        versions.remove(release.version());
        versions.add(release.version());
        List<Release> active = Deployment.of(state.get(Deployment.key())).releases();
        for (String old : List.copyOf(versions.subList(0, Math.max(0, versions.size() - KEPT)))) {
            if (active.stream().noneMatch(running -> running.version().equals(old))) {
                versions.remove(old);
                state.delete(jarKey(application, old));
            }
        }
        state.put(jarKey(application, release.version()), jar);
        state.put(
                listKey,
                new Encoder()
                        .list(versions, (version, out) -> out.string(version))
                        .toBytes());
    }

    private static byte[] jarKey(String application, String version) {
        return StateKeys.Space.JARS.key().string(application).string(version).toBytes();
    }
}
