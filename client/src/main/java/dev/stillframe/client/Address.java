package dev.stillframe.client;

import java.net.URI;

/**
 * Where a node is, below any path that a gateway gives it.
 *
 * <p>The JVM keeps a name's address for 30 s, by its exact spelling, and only a setting for the whole process changes
 * that. Names are not case-sensitive, so after a failure this spells the host another way, and is looked up afresh.
 */
final class Address {
    private final URI url;
    private int spelling;

    Address(URI url) {
        this.url = url;
    }

    /** The URL without a final slash, so that two ways to write it are equal. */
    static URI base(String url) {
        return URI.create(url.replaceFirst("/+$", ""));
    }

    synchronized URI resolve(String path) {
        if (spelling == 0) {
            return URI.create(url + path);
        }
        StringBuilder host = new StringBuilder();
        int bits = spelling;
        for (char each : url.getHost().toCharArray()) {
            host.append((bits & 1) == 1 ? Character.toUpperCase(each) : Character.toLowerCase(each));
            bits >>>= Character.isLetter(each) ? 1 : 0;
        }
        String port = url.getPort() < 0 ? "" : ":" + url.getPort();
        return URI.create(url.getScheme() + "://" + host + port + url.getRawPath() + path);
    }

    /** Has the host's name looked up again. */
    synchronized void forget() {
        spelling++;
    }

    URI url() {
        return url;
    }
}
