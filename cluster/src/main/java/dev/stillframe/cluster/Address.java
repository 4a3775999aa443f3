package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Place;
import java.net.URI;
import java.net.URISyntaxException;

/** Reads where an operator says that a node runs. */
final class Address {
    private Address() {}
    /** Takes {@code HOST} or {@code HOST@ZONE}. */
    static Place parse(String text) {
        String[] parts = text.split("@", 2);
        String host = parts[0].strip().replaceFirst("^\\[(.*)]$", "$1");
        String site = parts.length > 1 ? parts[1].strip() : null;
        if (!Member.isHost(host) || !fitsInUrl(host) || (site != null && !site.matches(ClusterFile.NAME_PATTERN))) {
            throw new ClusterException("'" + text + "' is not a host name or an IP address, with an optional @zone");
        }
        return new Place(host, site);
    }

    /** HTTP clients take less than a resolver does: not {@code 10.0.0}, {@code db.1} or {@code a..b}. */
    private static boolean fitsInUrl(String address) {
        try {
            return new URI("https", address, "/", null).getHost() != null && !address.matches("[0-9]+");
        } catch (URISyntaxException _) {
            return false;
        }
    }
}
