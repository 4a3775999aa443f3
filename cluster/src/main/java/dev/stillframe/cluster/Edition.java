package dev.stillframe.cluster;

import java.math.BigInteger;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;

/**
 * How often the nodes' certificates had been rotated when one was issued. It is the top of the serial number, and lets
 * nodes refuse old certificates with no clock and no list of them.
 */
public final class Edition {
    private static final int RANDOM_BITS = 127;

    private Edition() {}

    public static int of(X509Certificate certificate) {
        return certificate.getSerialNumber().shiftRight(RANDOM_BITS).intValue();
    }

    static BigInteger serial(int edition, SecureRandom random) {
        return BigInteger.valueOf(edition).shiftLeft(RANDOM_BITS).or(new BigInteger(RANDOM_BITS, random));
    }
}
