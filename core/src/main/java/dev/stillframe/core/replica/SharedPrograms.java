package dev.stillframe.core.replica;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.host.Host;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/** One loaded copy of each application for all of a node's seats, so that the JVM compiles it once. For workers. */
final class SharedPrograms {
    private record Key(String version, int spread) {}

    /** Each seat bounds what it keeps loaded, so a program goes when the last lets go of it. */
    private final Map<Key, WeakReference<Program>> loaded = new HashMap<>();

    /** Seats that want the same jar at once wait for the first. A load is metered, so the wait is bounded. */
    synchronized Program load(Host host, byte[] jar, int spread) throws InvalidApplication {
        loaded.values().removeIf(gone -> gone.refersTo(null));
        var key = new Key(Release.versionOf(jar), spread);
        WeakReference<Program> known = loaded.get(key);
        Program program = known == null ? null : known.get();
        if (program == null) {
            program = host.load(jar, spread);
            loaded.put(key, new WeakReference<>(program));
        }
        return program;
    }
}
