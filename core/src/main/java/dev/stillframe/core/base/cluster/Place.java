package dev.stillframe.core.base.cluster;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Where a node runs: a host's name or IP address, and perhaps that host's zone. */
public record Place(String host, @Nullable String zone) {
    /** The same for every spelling of the host. */
    String hostKey() {
        return host.toLowerCase(Locale.ROOT);
    }

    /** What goes back together at the most: its zone, or else its host. */
    String zoneKey() {
        return zone == null ? hostKey() : "@" + zone;
    }

    /** As an operator writes it. */
    @Override
    public String toString() {
        return zone == null ? host : host + "@" + zone;
    }
}
