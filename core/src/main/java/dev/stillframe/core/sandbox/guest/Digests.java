package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.security.InvalidKeyException;
import java.security.Key;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.NoSuchProviderException;
import javax.crypto.Mac;

/** SHA-256 and its HMAC, from the JDK's own providers whatever else a machine has, at a step for each byte. */
public final class Digests {
    private static final int SETUP_STEPS = 1_000;
    private static final int SETUP_BYTES = 1_024;
    private static final int BLOCK_BYTES = 64;

    private Digests() {}

    public static MessageDigest newDigest(String algorithm) throws NoSuchAlgorithmException, NoSuchProviderException {
        return MessageDigest.getInstance(only("SHA-256", algorithm), "SUN");
    }

    public static Mac newMac(String algorithm) throws NoSuchAlgorithmException, NoSuchProviderException {
        return Mac.getInstance(only("HmacSHA256", algorithm), "SunJCE");
    }

    public static void init(Mac mac, Key key) throws InvalidKeyException {
        int length = key.getEncoded().length;
        Meter.charge(4L * BLOCK_BYTES + length, 2L * length);
        mac.init(key);
    }

    public static void update(MessageDigest digest, byte[] input) {
        update(digest, input, 0, input.length);
    }

    public static void update(MessageDigest digest, byte[] input, int from, int length) {
        Meter.charge(Math.clamp(length, 0, input.length), 0);
        digest.update(input, from, length);
    }

    public static void update(Mac mac, byte[] input) {
        update(mac, input, 0, input.length);
    }

    public static void update(Mac mac, byte[] input, int from, int length) {
        Meter.charge(Math.clamp(length, 0, input.length), 0);
        mac.update(input, from, length);
    }

    public static byte[] digest(MessageDigest digest) {
        Meter.charge(2 * BLOCK_BYTES, BLOCK_BYTES);
        return digest.digest();
    }

    public static byte[] digest(MessageDigest digest, byte[] input) {
        update(digest, input);
        return digest(digest);
    }

    public static byte[] doFinal(Mac mac) {
        Meter.charge(5 * BLOCK_BYTES, BLOCK_BYTES);
        return mac.doFinal();
    }

    public static byte[] doFinal(Mac mac, byte[] input) {
        update(mac, input);
        return doFinal(mac);
    }

    private static String only(String allowed, String asked) throws NoSuchAlgorithmException {
        Meter.charge(SETUP_STEPS, SETUP_BYTES);
        if (!allowed.equalsIgnoreCase(asked)) {
            Meter.trace();
            throw new NoSuchAlgorithmException("service code has only " + allowed);
        }
        return allowed;
    }
}
