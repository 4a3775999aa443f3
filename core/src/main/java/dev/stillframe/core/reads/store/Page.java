package dev.stillframe.core.reads.store;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The layout of some neighbouring leaves on disk. A page never changes.
 *
 * <pre>
 * the CRC-32C of all the rest (4 bytes) | its name (8) | count (2) | where each leaf starts, and where the last ends (4) | leaves | zeros
 * name: its first block (28 bits) | how many blocks (8) | a serial number (28)
 * </pre>
 *
 * The serial number tells it from whatever lay in its place before, or comes to lie there later.
 */
final class Page {
    /** The name of no page. */
    static final long NONE = 0;

    static final int MOST_FILE_BLOCKS = 1 << 28;
    static final int MOST_BLOCKS = 255;
    static final int SLOT_BYTES = Integer.BYTES;

    private static final int SERIAL_BITS = 28;
    private static final int NAME = 4;
    private static final int COUNT = 12;
    private static final int STARTS = 14;

    static final int HEADER_BYTES = STARTS + SLOT_BYTES;

    private Page() {}

    static long nameOf(int firstBlock, int blocks, int serial) {
        return ((((long) firstBlock << Byte.SIZE) | blocks) << SERIAL_BITS) | (serial & ((1 << SERIAL_BITS) - 1));
    }

    static int firstBlockOf(long name) {
        return (int) (name >>> (SERIAL_BITS + Byte.SIZE));
    }

    static int blocksOf(long name) {
        return (int) (name >>> SERIAL_BITS) & MOST_BLOCKS;
    }

    static int bytesOf(List<byte[]> leaves) {
        return HEADER_BYTES
                + leaves.stream().mapToInt(leaf -> SLOT_BYTES + leaf.length).sum();
    }

    static void write(long name, List<byte[]> leaves, byte[] page) {
        ByteBuffer out = ByteBuffer.wrap(page).putInt(0).putLong(name).putChar((char) leaves.size());
        int start = HEADER_BYTES + SLOT_BYTES * leaves.size();
        for (byte[] leaf : leaves) {
            out.putInt(start).put(start, leaf);
            start += leaf.length;
        }
        out.putInt(start).putInt(0, checksumOf(page));
    }

    /** Whether some bytes are that very page, undamaged. Nothing else here may be given bytes that are not. */
    static boolean is(long name, byte[] page) {
        ByteBuffer in = ByteBuffer.wrap(page);
        return in.getLong(NAME) == name && in.getInt(0) == checksumOf(page);
    }

    static int countOf(byte[] page) {
        return ByteBuffer.wrap(page).getChar(COUNT);
    }

    static void load(byte[] page, int place, Leaf into) {
        ByteBuffer in = ByteBuffer.wrap(page);
        int start = in.getInt(STARTS + SLOT_BYTES * place);
        into.load(page, start, in.getInt(STARTS + SLOT_BYTES * (place + 1)) - start);
    }

    /** Loads the leaf that holds a key, and returns its place. {@code skip} is the length of the table's prefix. */
    static int seek(byte[] page, byte[] key, int length, int skip, Leaf into) {
        int low = 0;
        int high = countOf(page) - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            load(page, middle, into);
            if (into.compareFence(key, length, skip) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        load(page, low, into);
        return low;
    }

    private static int checksumOf(byte[] page) {
        CRC32C sum = new CRC32C();
        sum.update(page, NAME, page.length - NAME);
        return (int) sum.getValue();
    }
}
