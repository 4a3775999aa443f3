package dev.stillframe.api;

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

    /** The caller that a service sees when this user calls it. */
    static Outside of(User user) {
        return new Outside(CallerText.of(user));
    }

    /** The end user who made this very call. It is empty for a program's key, and for another service. */
    default Optional<User> user() {
        return this instanceof Outside outside ? CallerText.parse(outside.key()) : Optional.empty();
    }
}
