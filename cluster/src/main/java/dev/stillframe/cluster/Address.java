package dev.stillframe.cluster;

import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;

/** Where an operator says that a node runs: a host's name or IP address, and perhaps its zone or data centre. */
record Address(String host, @Nullable String site) {
    /** Takes {@code HOST} or {@code HOST@SITE}. */
    static Address parse(String text) {
        String[] parts = text.split("@", 2);
        String host = parts[0].strip().replaceFirst("^\\[(.*)]$", "$1");
        String site = parts.length > 1 ? parts[1].strip() : null;
        if (!Member.isHost(host) || !fitsInUrl(host) || (site != null && !site.matches(ClusterFile.NAME_PATTERN))) {
            throw new ClusterException("'" + text + "' is not a host name or an IP address, with an optional @site");
        }
        return new Address(host, site);
    }

    /** HTTP clients take less than a resolver does: not {@code 10.0.0}, {@code db.1} or {@code a..b}. */
    private static boolean fitsInUrl(String address) {
        try {
            return new URI("https", address, "/", null).getHost() != null && !address.matches("[0-9]+");
        } catch (URISyntaxException _) {
            return false;
        }
    }

    /** As {@link #parse} takes it. */
    @Override
    public String toString() {
        return site == null ? host : host + "@" + site;
    }
}
