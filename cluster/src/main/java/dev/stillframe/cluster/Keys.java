package dev.stillframe.cluster;

import java.security.SecureRandom;
import java.util.HexFormat;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;

/** Makes secrets. */
final class Keys {
    static final int BYTES = 32;

    private static final SecureRandom RANDOM = new SecureRandom();

    private Keys() {}

    static byte[] newKey() {
        byte[] key = new byte[BYTES];
        RANDOM.nextBytes(key);
        return key;
    }

    static String newBearerKey() {
        return "sfk_" + HexFormat.of().formatHex(newKey());
    }

    static byte[] publicKeyOf(byte[] signingKey) {
        return new Ed25519PrivateKeyParameters(signingKey).generatePublicKey().getEncoded();
    }
}
