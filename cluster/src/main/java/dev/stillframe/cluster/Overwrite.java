package dev.stillframe.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A file's bytes before and after a write in place, from which a write that a crash has torn is told and completed. */
record Overwrite(byte[] before, byte[] after) {
    static final byte PADDING = '\n';

    static Overwrite of(byte[] journal) throws IOException {
        int length =
                journal.length < Integer.BYTES ? -1 : ByteBuffer.wrap(journal).getInt();
        if (length < 0 || length > journal.length - Integer.BYTES) {
            throw new IOException("the .overwrite file beside it is damaged. Check the file, and delete that one");
        }
        int end = Integer.BYTES + length;
        return new Overwrite(
                Arrays.copyOfRange(journal, Integer.BYTES, end), Arrays.copyOfRange(journal, end, journal.length));
    }

    byte[] toBytes() {
        return ByteBuffer.allocate(Integer.BYTES + before.length + after.length)
                .putInt(before.length)
                .put(before)
                .put(after)
                .array();
    }

    /** Only a mixture of the two is torn. Anything else is the old file, or one that somebody has edited or copied since. */
    byte[] mend(byte[] found) {
        if (Arrays.equals(found, before)
                || found.length < Math.min(before.length, after.length)
                || found.length > Math.max(before.length, after.length)) {
            return found;
        }
        for (int i = 0; i < found.length; i++) {
            if (found[i] != (i < before.length ? before[i] : 0)
                    && found[i] != (i < after.length ? after[i] : PADDING)) {
                return found;
            }
        }
        return after;
    }
}
