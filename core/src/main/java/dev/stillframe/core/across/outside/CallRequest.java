package dev.stillframe.core.across.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What an update has asked to be sent.
 *
 * @param target the path and query under the endpoint's URL, or else a customer's whole URL
 * @param customer whose URL it is, or empty
 */
public record CallRequest(
        String endpoint,
        String method,
        String target,
        String customer,
        SortedMap<String, String> headers,
        String body) {
    private static final int MOST_HEADERS = 32;
    private static final int MOST_CHARS = 4096;
    private static final int MOST_CUSTOMER_CHARS = 256;
    private static final Set<String> METHODS = Set.of("GET", "POST", "PUT", "PATCH", "DELETE");
    private static final Pattern PATH = Pattern.compile("([/?][\\w.~!$&'()*+,;=:@/?%\\[\\]-]*+)?");
    private static final Pattern HEADER_VALUE = Pattern.compile("([!-~][ -~]*+)?");
    private static final Pattern WAY_UP = Pattern.compile("^//|/\\.\\.(/|;|%|$)");

    /** @throws IllegalArgumentException if it could reach anything but what lies under its endpoint's URL */
    public static CallRequest of(
            String endpoint, String method, String path, Map<String, String> headers, String body) {
        require(METHODS.contains(method), "an outside call's method is GET, POST, PUT, PATCH or DELETE");
        require(
                path.length() <= MOST_CHARS && PATH.matcher(path).matches(),
                "an outside call's path begins with / and has at most 4096 characters, which must be URL-encoded");
        require(!leadsUp(path), "an outside call's path must stay under its endpoint's URL");
        SortedMap<String, String> own = new TreeMap<>();
        for (Map.Entry<String, String> header : headers.entrySet()) {
            String name = header.getKey();
            String value = header.getValue();
            require(
                    Endpoint.isFreeHeader(name) && !name.equalsIgnoreCase("authorization"),
                    "an outside call cannot set a header that routes, frames, signs or authorizes it, or has a malformed name");
            require(
                    value.length() <= MOST_CHARS && HEADER_VALUE.matcher(value).matches(),
                    "a header's value has at most 4096 printable ASCII characters, and does not begin with a space");
            require(
                    own.put(name.toLowerCase(Locale.ROOT), value) == null && own.size() <= MOST_HEADERS,
                    "an outside call has at most 32 headers, each with a name of its own");
        }
        return new CallRequest(endpoint, method, path, "", own, body);
    }

    /** The URL is judged when it is sent, so that a customer's mistake fails no update. */
    public static CallRequest toCustomer(String endpoint, String customer, String url, String body) {
        require(
                !customer.isEmpty() && customer.length() <= MOST_CUSTOMER_CHARS,
                "a customer's name has 1 to 256 characters");
        return new CallRequest(endpoint, "POST", url, customer, new TreeMap<>(), body);
    }

    /** Whether one of its texts has half of a surrogate pair, which UTF-8 would turn into a question mark. */
    public boolean hasHalfACharacter() {
        return !Stream.of(target, customer, body).allMatch(UTF_8.newEncoder()::canEncode);
    }

    /** Some servers decode a path, even twice, before they resolve its dots. */
    private static boolean leadsUp(String pathAndQuery) {
        String path = pathAndQuery.split("\\?", 2)[0].toLowerCase(Locale.ROOT).replace("%25", "%");
        return WAY_UP.matcher(path.replace("%2e", ".").replace("%2f", "/").replace("%5c", "/"))
                .find();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    /** A customer's URL must never be given a credential, nor a path be taken for a URL. */
    public boolean suits(Endpoint to) {
        return to.isForCustomers() == !customer.isEmpty();
    }

    static CallRequest read(Decoder in) {
        SortedMap<String, String> headers = new TreeMap<>();
        in.list(each -> Map.entry(each.string(), each.string()))
                .forEach(header -> headers.put(header.getKey(), header.getValue()));
        return new CallRequest(in.string(), in.string(), in.string(), in.string(), headers, in.string());
    }

    Encoder write(Encoder out) {
        return out.list(
                        List.copyOf(headers.entrySet()),
                        (header, to) -> to.string(header.getKey()).string(header.getValue()))
                .string(endpoint)
                .string(method)
                .string(target)
                .string(customer)
                .string(body);
    }
}
