package dev.stillframe.server.site;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One flat folder of static files in a jar. */
public record Site(ClassLoader jar, String folder) {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]*\\.([a-z]+)");
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    /** A page reaches only its own origin, runs nothing inline, cannot be framed, and cannot turn text into markup. */
    private static final Map<String, String> HEADERS = Map.of(
            "content-security-policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
                    + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
                    + "require-trusted-types-for 'script'; trusted-types 'none'",
            "cross-origin-opener-policy",
            "same-origin",
            "x-content-type-options",
            "nosniff",
            "cache-control",
            "no-cache");

    /** The empty name stands for {@code index.html}. */
    public Reply file(String name) throws IOException {
        Matcher file = NAME.matcher(name.isEmpty() ? "index.html" : name);
        String type = file.matches() ? TYPES.get(file.group(1)) : null;
        if (type != null) {
            try (InputStream in = jar.getResourceAsStream(folder + "/" + file.group())) {
                if (in != null) {
                    return new Reply(200, type, in.readAllBytes(), HEADERS);
                }
            }
        }
        return Reply.failure(Code.NOT_FOUND, "there is no file named " + name);
    }
}
