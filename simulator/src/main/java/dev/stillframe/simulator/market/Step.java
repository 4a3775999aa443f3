package dev.stillframe.simulator.market;

import dev.stillframe.api.ShardKey;

/**
 * One use of the items.
 *
 * @param shelf the key in the ordinary index. A put with 0 leaves the item out, and a scan with 0 covers all keys
 * @param code the same for the unique index. A put may also have {@link #SAME_CODE}, or a lower one, which is unique for each owner
 * @param leastVersion if the item is older than this, the step never ends
 */
public record Step(
        @ShardKey int owner, int slot, Verb verb, int writer, int shelf, int code, boolean expires, int leastVersion) {
    public static final int SAME_CODE = -1;

    /** The owner of a scan of a local index that covers all. */
    public static final int ANY_OWNER = -1;

    /** What a step does. */
    public enum Verb {
        GET,
        /** Scans the owner's items. */
        LIST,
        BY_SHELF,
        BY_CODE,
        /** Scans the local index by shelves, for the owner's items up to a shelf. */
        OWN_SHELF,
        /** The same in the local index of the codes that are unique for each owner. */
        OWN_CODE,
        /** Scans the table in every shard. */
        ALL,
        PUT,
        DELETE,
        /** Puts, and then throws. Its caller goes on. */
        FUMBLE
    }

    public static Step of(int owner, int slot, Verb verb) {
        return new Step(owner, slot, verb, 0, 0, 0, false, 0);
    }

    public boolean writes() {
        return verb == Verb.PUT || verb == Verb.DELETE || verb == Verb.FUMBLE;
    }

    public Items.Place place() {
        return new Items.Place(owner, slot);
    }
}
