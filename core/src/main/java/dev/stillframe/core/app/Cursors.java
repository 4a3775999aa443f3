package dev.stillframe.core.app;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the cursors of one index, with AES key wrap (RFC 5649). That is authenticated, and has no nonce, so every replica and the
 * verifier compute the same text. See journal/cursors.md. Any thread may use it.
 */
public final class Cursors {
    private static final int NAME_BYTES = 8;

    /** A cursor's length tells its keys' only to within this. */
    private static final int PADDED_BYTES = 32;

    /** To make one takes longer than to use it. */
    private static final ThreadLocal<@Nullable Cipher> CIPHERS = new ThreadLocal<>();

    private final SecretKeySpec key;

    public Cursors(byte[] key) {
        this.key = new SecretKeySpec(key, "AES");
    }

    /**
     * The key for an index that a jar adds. It is stored from then on, so it outlasts deployments and restores. A proof may reveal it,
     * which says nothing of the secret or of other indexes' keys.
     */
    public static byte[] keyOf(byte[] foundingSecret, IndexType index, String jarVersion) {
        return Sha256.of(new Encoder()
                .string("stillframe cursors")
                .bytes(foundingSecret)
                .string(index.toString())
                .string(jarVersion)
                .toBytes());
    }

    /** @param scan names all within the index that the place has its meaning in */
    public byte[] seal(byte[] scan, byte[] place) {
        byte[] plain =
                new Encoder().raw(Sha256.of(scan), 0, NAME_BYTES).raw(place).toBytes();
        try {
            return cipher(Cipher.ENCRYPT_MODE)
                    .doFinal(Arrays.copyOf(plain, Math.ceilDiv(plain.length, PADDED_BYTES) * PADDED_BYTES));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES/KWP", e);
        }
    }

    /** The place, with zeros after it. Null unless this key has sealed it for that scan. */
    public byte @Nullable [] open(byte[] scan, byte[] sealed) {
        if (sealed.length < PADDED_BYTES) {
            return null;
        }
        try {
            byte[] plain = cipher(Cipher.DECRYPT_MODE).doFinal(sealed);
            return Arrays.equals(plain, 0, NAME_BYTES, Sha256.of(scan), 0, NAME_BYTES)
                    ? Arrays.copyOfRange(plain, NAME_BYTES, plain.length)
                    : null;
        } catch (IllegalBlockSizeException _) {
            // This is also how the JDK reports a failed check of integrity.
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES/KWP", e);
        }
    }

    private Cipher cipher(int mode) throws GeneralSecurityException {
        Cipher cipher = CIPHERS.get();
        if (cipher == null) {
            cipher = Cipher.getInstance("AES/KWP/NoPadding");
            CIPHERS.set(cipher);
        }
        cipher.init(mode, key);
        return cipher;
    }
}
