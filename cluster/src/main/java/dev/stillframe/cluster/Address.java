package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Place;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Objects;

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

    /**
     * The same for a host that a cluster may know. A host has one zone, so a missing label is taken from its nodes, and another is
     * refused. One that has been given several, as for a trial on loopback, stays as it is written.
     */
    static Place among(List<Member> nodes, String text) {
        Place given = parse(text);
        List<String> zones = nodes.stream()
                .filter(node -> node.host().equalsIgnoreCase(given.host()))
                .map(Member::site)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        if (zones.size() != 1) {
            return given;
        }
        if (given.zone() != null && !given.zone().equals(zones.getFirst())) {
            throw new ClusterException(
                    "nothing was changed: " + given.host() + " is in the zone " + zones.getFirst() + ", and not in "
                            + given.zone() + ". To give it another, change its nodes' `site` with `stillframe apply`");
        }
        return new Place(given.host(), zones.getFirst());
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
