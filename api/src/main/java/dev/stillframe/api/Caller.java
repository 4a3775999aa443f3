package dev.stillframe.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Who made a call. */
public sealed interface Caller {
    /**
     * A client outside the cluster, named by its key, or {@code anonymous} where no key is needed. For an end user, {@code key} is a
     * text that holds all of {@link #user}, and so equals no key's name.
     */
    record Outside(String key) implements Caller {}

    /** Another service, by its plain name. */
    record Inside(String service) implements Caller {}

    /**
     * An end user, as a checked token describes them. Two calls are of one user if {@code key} and {@code subject} are equal.
     * It is nested so that a program which imports this whole package can have a {@code User} of its own.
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

        /** All of a claim's values, or none if the token lacks it, or has it as null, an empty list or an empty object. */
        public List<String> claims(String name) {
            return claims.getOrDefault(name, List.of());
        }
    }

    /** The caller that a service sees when this user calls it. */
    static Outside of(User user) {
        return new Outside(CallerText.of(user));
    }

    /** The end user who made this very call. It is empty for a program's key, and for another service. */
    default Optional<User> user() {
        return this instanceof Outside outside ? CallerText.parse(outside.key()) : Optional.empty();
    }
}
