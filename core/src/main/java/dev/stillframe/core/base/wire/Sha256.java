package dev.stillframe.core.base.wire;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/** The one hash function of digests, Merkle nodes and application versions. */
public final class Sha256 {
    public static final int BYTES = 32;

    /** Never updated. Copying it spares a search through the providers. */
    private static final MessageDigest BLANK = find();

    /** A new one is ten times the garbage of its result. */
    private static final ThreadLocal<MessageDigest> OF_THREAD = ThreadLocal.withInitial(Sha256::create);

    private Sha256() {}

    public static MessageDigest create() {
        try {
            return (MessageDigest) BLANK.clone();
        } catch (CloneNotSupportedException e) {
            return find();
        }
    }

    private static MessageDigest find() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public static byte[] of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    public static byte[] of(Encoder written) {
        return of(written.buffer(), 0, written.size());
    }

    public static byte[] of(byte[] bytes, int offset, int length) {
        return begin(bytes, offset, length).digest();
    }

    /** That of the first so many bytes of one array, followed by another. */
    public static byte[] of(byte[] start, int length, byte[] rest) {
        return begin(start, 0, length).digest(rest);
    }

    private static MessageDigest begin(byte[] bytes, int offset, int length) {
        MessageDigest sha256 = OF_THREAD.get();
        // Its last use may have run out of stack.
        sha256.reset();
        sha256.update(bytes, offset, length);
        return sha256;
    }
}
