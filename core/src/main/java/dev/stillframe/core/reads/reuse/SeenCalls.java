package dev.stillframe.core.reads.reuse;

/**
 * Remembers roughly which calls a node's clients have lately made. Most come only once, so an answer that is costly to keep is
 * neither sought nor kept before its call comes again. Lanes share this with no care for each other, since a mistake costs only time.
 */
public final class SeenCalls {
    private final byte[] tags;

    /** It remembers about so many, which is a power of two. */
    SeenCalls(int calls) {
        this.tags = new byte[calls];
    }

    /** Notes the hash of a call, and returns whether that was known. */
    public boolean seeAgain(long hash) {
        int slot = (int) (hash >>> (Integer.SIZE + Byte.SIZE)) & (tags.length - 1);
        byte tag = (byte) Math.max(1, (hash >>> (Integer.SIZE - Byte.SIZE)) & 0xFF);
        if (tags[slot] == tag) {
            return true;
        }
        tags[slot] = tag;
        return false;
    }
}
