package dev.stillframe.server.users;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name under which a service finds a claim or a member of one. No two share it: a dot leads to a member, and a dot inside a name
 * has a backslash before it. The dots in an address's host need none, since no member can begin there.
 *
 * @param stem what the names of its members begin with
 */
record ClaimName(String text, String stem) {
    private static final Pattern HOST = Pattern.compile("[a-z]+://[^/\\\\]*(/|\\z)");

    static ClaimName of(String claim) {
        String host = hostOf(claim);
        String text = host + escape(claim.substring(host.length()));
        return new ClaimName(
                text,
                host.isEmpty() || host.matches("(?s).*://.*/")
                        ? text
                        : escape(claim).replace("://", ":\\//"));
    }

    ClaimName member(String member) {
        String name = stem + "." + escape(member);
        return new ClaimName(name, name);
    }

    /** No member's name has a digit after its backslash. */
    ClaimName element(int place) {
        String name = stem + ".\\" + place;
        return new ClaimName(name, name);
    }

    /** The claim and the members that a name leads through. */
    static List<String> pathOf(String name) {
        var path = new ArrayList<String>();
        var part = new StringBuilder(hostOf(name));
        for (int at = part.length(); at < name.length(); at++) {
            if (name.charAt(at) == '.') {
                path.add(part.toString());
                part.setLength(0);
            } else {
                part.append(name.charAt(name.charAt(at) == '\\' && at + 1 < name.length() ? ++at : at));
            }
        }
        path.add(part.toString());
        return path;
    }

    private static String hostOf(String name) {
        Matcher host = HOST.matcher(name);
        return host.lookingAt() ? host.group() : "";
    }

    private static String escape(String name) {
        return name.replace("\\", "\\\\").replace(".", "\\.");
    }
}
