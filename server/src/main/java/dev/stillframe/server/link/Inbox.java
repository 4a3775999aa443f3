package dev.stillframe.server.link;

import dev.stillframe.cluster.UnknownVersionException;

/** Where batches go once they have arrived. */
public interface Inbox {
    /**
     * The array is only lent.
     *
     * @throws dev.stillframe.core.base.wire.MalformedException to close the link
     */
    void receive(int node, byte[] batch, int length);

    /** Part of a batch has come from this node, and the whole is taking long. */
    default void arriving(int node) {}

    /** A peer says that the cluster has a version which this release does not know. None of its batches is delivered. */
    default void outdated(UnknownVersionException why) {}

    /** The last link to this node broke, or a new one could not be made. */
    void linkDown(int node);
}
