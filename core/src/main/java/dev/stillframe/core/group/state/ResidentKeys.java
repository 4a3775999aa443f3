package dev.stillframe.core.group.state;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows that a snapshot always has in memory, so that any thread may read them.
 *
 * @param spaces a bit for each second byte of such keys. Their first is zero
 */
public record ResidentKeys(long spaces) {
    public static final ResidentKeys NONE = new ResidentKeys(0);

    public boolean has(byte[] key) {
        return key.length > 1 && key[0] == 0 && hasSpace(key[1]);
    }

    /** Whether it has every key from one up to another. */
    boolean hasAll(byte[] from, byte[] to) {
        if (!has(from) || to.length < 2 || to[0] != 0) {
            return false;
        }
        int last = (to[1] & 0xFF) - (to.length == 2 ? 1 : 0);
        for (int space = from[1] + 1; space <= last; space++) {
            if (!hasSpace(space)) {
                return false;
            }
        }
        return true;
    }

    List<KeyRange> ranges() {
        return IntStream.range(0, Long.SIZE)
                .filter(this::hasSpace)
                .mapToObj(space -> new KeyRange(new byte[] {0, (byte) space}, new byte[] {0, (byte) (space + 1)}))
                .toList();
    }

    private boolean hasSpace(int space) {
        return space >= 0 && space < Long.SIZE && (spaces >>> space & 1) != 0;
    }
}
