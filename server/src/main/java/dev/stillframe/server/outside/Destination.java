package dev.stillframe.server.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.runtime.host.OutsideRequest;
import io.netty.util.NetUtil;
import java.net.IDN;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where one request goes. {@code java.net.URI} follows an older standard than browsers do, and refuses many URLs that customers have.
 *
 * @param host a name or an address, without brackets
 * @param authority for the Host header
 */
record Destination(boolean secure, String host, int port, String authority, String pathAndQuery) {
    private static final int MOST_URL_CHARS = 4096;
    private static final int MOST_PORT = 65_535;
    private static final Pattern URL = Pattern.compile(
            "(?is)http(?<secure>s)?://(?<host>\\[[0-9a-f:.]++]|[^/?#:]++)(?::(?<port>\\d{1,5})?)?(?<rest>[/?][^#]*+)?(?:#.*)?");
    private static final Pattern NAME = Pattern.compile("\\w[\\w.-]*+");

    /** The JDK spells a name with one of these as another domain than browsers do. */
    private static final Pattern DEVIATION = Pattern.compile("[\\u00df\\u1e9e\\u03c2\\u200c\\u200d]");

    private static final Pattern TO_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})|[^\\w.~!$&'()*+,;=:@/?%\\[\\]-]");
    private static final HexFormat ESCAPES = HexFormat.of().withPrefix("%").withUpperCase();

    /** Null if the URL is not one of plain HTTP or HTTPS. A service's path is added only after the host has been read. */
    static @Nullable Destination of(OutsideRequest request) {
        boolean ofCustomer = request.endpoint().isForCustomers();
        String text = ofCustomer ? request.target().strip() : request.endpoint().url();
        Matcher url = URL.matcher(text);
        if (text.length() > MOST_URL_CHARS || !url.matches()) {
            return null;
        }
        boolean secure = url.group("secure") != null;
        String host = asciiOf(url.group("host"));
        String named = url.group("port");
        int port = named != null ? Integer.parseInt(named) : secure ? 443 : 80;
        // The JDK accepts no certificate for a name with an underscore.
        if (host == null || port == 0 || port > MOST_PORT || (secure && host.contains("_"))) {
            return null;
        }
        String path = TO_ESCAPE
                .matcher(Objects.requireNonNullElse(url.group("rest"), ""))
                .replaceAll(found -> ESCAPES.formatHex(found.group().getBytes(UTF_8)));
        if (!ofCustomer) {
            boolean doubled = path.endsWith("/") && request.target().startsWith("/");
            path += request.target().substring(doubled ? 1 : 0);
        }
        return new Destination(
                secure,
                host.replace("[", "").replace("]", ""),
                port,
                named == null ? host : host + ":" + named,
                path.startsWith("/") ? path : "/" + path);
    }

    private static @Nullable String asciiOf(String host) {
        if (host.startsWith("[")) {
            return NetUtil.isValidIpV6Address(host) ? host : null;
        }
        try {
            String ascii = IDN.toASCII(host);
            return NAME.matcher(ascii).matches() && !DEVIATION.matcher(host).find() ? ascii : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
