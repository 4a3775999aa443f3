package dev.stillframe.core.base.wire;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/** The one hash function of digests, Merkle nodes and application versions. */
public final class Sha256 {
    public static final int BYTES = 32;

    /** Never updated. Copying it spares a search through the providers. */
    private static final MessageDigest BLANK = find();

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
        MessageDigest sha256 = create();
        sha256.update(bytes, offset, length);
        return sha256.digest();
    }
}
