package dev.stillframe.api;

import dev.stillframe.api.Caller.User;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A {@link User} as the key of a {@link Caller.Outside}, like {@code web?alice&role=buyer&role=seller}. It is printable ASCII, so that
 * no encoding on the way to another replica can make two users equal.
 */
final class CallerText {
    private static final String RESERVED = "%?&=";
    private static final int ESCAPE_DIGITS = 4;

    private CallerText() {}

    static String of(User user) {
        var text = new StringBuilder();
        escape(user.key(), text);
        escape(user.subject(), text.append('?'));
        new TreeMap<>(user.claims()).forEach((name, values) -> {
            if (values.isEmpty()) {
                escape(name, text.append('&'));
            }
            for (String value : values) {
                escape(name, text.append('&'));
                escape(value, text.append('='));
            }
        });
        return text.toString();
    }

    static Optional<User> parse(String text) {
        int mark = text.indexOf('?');
        if (mark < 0) {
            return Optional.empty();
        }
        String[] parts = text.substring(mark + 1).split("&", -1);
        var claims = new TreeMap<String, List<String>>();
        for (int i = 1; i < parts.length; i++) {
            int equals = parts[i].indexOf('=');
            String name = unescape(equals < 0 ? parts[i] : parts[i].substring(0, equals));
            List<String> values = claims.computeIfAbsent(name, absent -> new ArrayList<>());
            if (equals >= 0) {
                values.add(unescape(parts[i].substring(equals + 1)));
            }
        }
        claims.replaceAll((name, values) -> List.copyOf(values));
        return Optional.of(new User(
                unescape(text.substring(0, mark)), unescape(parts[0]), Collections.unmodifiableSortedMap(claims)));
    }

    private static void escape(String plain, StringBuilder text) {
        for (int i = 0; i < plain.length(); i++) {
            char next = plain.charAt(i);
            if (next >= ' ' && next <= '~' && RESERVED.indexOf(next) < 0) {
                text.append(next);
            } else {
                text.append('%').append(HexFormat.of().toHexDigits(next));
            }
        }
    }

    private static String unescape(String text) {
        var plain = new StringBuilder(text.length());
        int from = 0;
        for (int at = text.indexOf('%'); at >= 0; at = text.indexOf('%', from)) {
            plain.append(text, from, at);
            from = at + 1 + ESCAPE_DIGITS;
            if (from > text.length()) {
                throw malformed();
            }
            plain.append((char) HexFormat.fromHexDigits(text, at + 1, from));
        }
        return plain.append(text, from, text.length()).toString();
    }

    private static IllegalArgumentException malformed() {
        return new IllegalArgumentException("this caller's key is neither a name nor a user");
    }
}
