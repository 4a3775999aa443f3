package dev.stillframe.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An end user, as a checked token describes them. Two calls are of one user if {@code key} and {@code subject} are equal.
 *
 * @param key the name of the client key that names the token's issuer
 * @param subject the token's {@code sub}
 * @param claims its other claims as text, in the order of their names. A list has one value for each element, and a member of an
 *     object is named like {@code address.country}. Those about the token itself, such as {@code exp}, are left out
 */
public record User(String key, String subject, Map<String, List<String>> claims) {
    /** A claim's first value. */
    public Optional<String> claim(String name) {
        return claims(name).stream().findFirst();
    }

    /** All of a claim's values, or none if the token lacks it. */
    public List<String> claims(String name) {
        return claims.getOrDefault(name, List.of());
    }
}
