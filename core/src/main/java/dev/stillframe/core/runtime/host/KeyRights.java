package dev.stillframe.core.runtime.host;

import org.jspecify.annotations.Nullable;

/**
 * What a node now knows of client keys. An update or a command carries its key's mark to the leader, which asks this before each try.
 * So once every node has taken a key's end, nothing of that key runs, however long a link or a leader has held it. Any thread may ask.
 */
@FunctionalInterface
public interface KeyRights {
    /** The mark of what no client has asked for. */
    long NO_MARK = 0;

    KeyRights ALL = (_, _) -> true;

    /**
     * A key that this node has never heard of is allowed, since the node that took the call may have a newer file.
     *
     * @param service the service or shard to update, or null for what needs an admin key
     */
    boolean allow(long mark, @Nullable String service);
}
