package dev.stillframe.server.outside;

import dev.stillframe.core.runtime.host.OutsideRequest;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where one request goes.
 *
 * @param host a name or an address, without brackets
 * @param authority for the Host header
 */
record Destination(boolean secure, String host, int port, String authority, String pathAndQuery) {
    private static final int MOST_URL_CHARS = 4096;
    private static final int MOST_PORT = 65_535;

    /** Null if the URL is not one of plain HTTP or HTTPS. A service's path is added only after the host has been read. */
    static @Nullable Destination of(OutsideRequest request) {
        boolean ofCustomer = request.endpoint().isForCustomers();
        URI url = parse(ofCustomer ? request.target() : request.endpoint().url());
        if (url == null) {
            return null;
        }
        String path = Objects.requireNonNullElse(url.getRawPath(), "");
        if (ofCustomer) {
            path += url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
        } else {
            boolean doubled = path.endsWith("/") && request.target().startsWith("/");
            path += request.target().substring(doubled ? 1 : 0);
        }
        boolean secure = url.getScheme().equalsIgnoreCase("https");
        return new Destination(
                secure,
                url.getHost().replace("[", "").replace("]", ""),
                url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80,
                url.getRawAuthority(),
                path.startsWith("/") ? path : "/" + path);
    }

    private static @Nullable URI parse(String text) {
        try {
            URI url = text.length() > MOST_URL_CHARS ? null : new URI(new URI(text).toASCIIString());
            return url != null
                            && ("http".equalsIgnoreCase(url.getScheme()) || "https".equalsIgnoreCase(url.getScheme()))
                            && url.getHost() != null
                            && url.getRawUserInfo() == null
                            && url.getPort() != 0
                            && url.getPort() <= MOST_PORT
                    ? url
                    : null;
        } catch (URISyntaxException _) {
            return null;
        }
    }
}
