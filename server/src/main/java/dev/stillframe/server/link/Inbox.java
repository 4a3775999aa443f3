package dev.stillframe.server.link;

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

    /** The last link to this node broke, or a new one could not be made. */
    void linkDown(int node);
}
