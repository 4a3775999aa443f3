package dev.stillframe.core.base.wire;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gathers bytes whose number is not known yet. A buffer that doubles would leave a trail of large arrays, and the
 * collector gives each of those pages of its own.
 */
public final class Pieces extends OutputStream {
    private static final int PIECE_BYTES = 64 << 10;
    private static final byte[] EMPTY = {};

    /** Where bytes come from. Each call takes the next ones. */
    @FunctionalInterface
    public interface Source {
        void read(byte[] into, int offset, int length);
    }

    /** Thrown by a write that would pass the limit. */
    public static final class TooLong extends RuntimeException {
        private TooLong() {
            super(null, null, false, false);
        }
    }

    private final long mostBytes;
    private final List<byte[]> full = new ArrayList<>();
    private byte[] last = EMPTY;
    private int filled;

    public Pieces() {
        this(Long.MAX_VALUE);
    }

    public Pieces(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public void add(Source source, int length) {
        for (int left = length; left > 0; ) {
            int count = reserve(left);
            source.read(last, filled, count);
            filled += count;
            left -= count;
        }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            int count = reserve(length - done);
            System.arraycopy(bytes, offset + done, last, filled, count);
            filled += count;
            done += count;
        }
    }

    @Override
    public void write(int value) {
        reserve(1);
        last[filled++] = (byte) value;
    }

    /** All the bytes. What came in one small write is not copied again. */
    public byte[] join() {
        if (full.isEmpty() && filled == last.length) {
            return last;
        }
        byte[] all = new byte[Math.toIntExact(size())];
        for (int i = 0; i < full.size(); i++) {
            System.arraycopy(full.get(i), 0, all, i * PIECE_BYTES, PIECE_BYTES);
        }
        System.arraycopy(last, 0, all, all.length - filled, filled);
        return all;
    }

    private long size() {
        return (long) full.size() * PIECE_BYTES + filled;
    }

    /** Makes room in the last piece, and returns how many of the wanted bytes fit. Only the first piece grows. */
    private int reserve(int wanted) {
        if (size() + wanted > mostBytes) {
            throw new TooLong();
        }
        if (filled == PIECE_BYTES) {
            full.add(last);
            last = new byte[PIECE_BYTES];
            filled = 0;
        }
        int count = Math.min(wanted, PIECE_BYTES - filled);
        if (filled + count > last.length) {
            last = Arrays.copyOf(last, Math.clamp(2L * last.length, filled + count, PIECE_BYTES));
        }
        return count;
    }
}
