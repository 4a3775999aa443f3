package dev.stillframe.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A proxy may name a whole URL in its request line, and RFC 9112 has every server accept that. */
final class Targets {
    private static final Pattern URL = Pattern.compile("(?i)https?://(?<host>[^/?@]+)(?:/|(?=\\?)|$)(?<rest>.*)");

    private Targets() {}

    /** Leaves only the path and the query as the target. The URL's host takes the place of any {@code Host} header. */
    static void shorten(HttpRequest head) {
        if (!head.uri().startsWith("/")) {
            Matcher url = URL.matcher(head.uri());
            if (url.matches()) {
                head.headers().set(HttpHeaderNames.HOST, url.group("host").replaceAll("[^!-~]", "?"));
                head.setUri("/" + url.group("rest"));
            }
        }
    }
}
