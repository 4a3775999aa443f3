package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.runtime.call.Request;

/**
 * What a call must match to be the retry of a {@link Receipt}'s. The caller and the method are kept whole. The key and the
 * argument are hashed with a salt that no client learns, so nobody can work out a collision.
 *
 * @param caller the name of the client's key, which outlasts a change of its secret, or a user without their claims
 * @param salt {@link #UNSALTED} for a stored call of which only two hashes are known. Its caller and method are then part of each
 * @param typed the hash with the argument as it came
 * @param understood the hash with the argument as its codec stores it
 */
public record Fingerprint(String caller, String method, long salt, long typed, long understood) {
    public static final long UNSALTED = 0;

    /** That of a call with no idempotency key. */
    static final Fingerprint NONE = unsalted(0, 0);

    static final int HASH_BITS = 48;

    public static Fingerprint unsalted(long typed, long understood) {
        return new Fingerprint("", "", UNSALTED, typed, understood);
    }

    /** A salt for one block, which only the holder of the secret can foresee. */
    static long saltOf(byte[] secret, long stamp) {
        byte[] input = new Encoder().string("receipts").bytes(secret).i64(stamp).toBytes();
        return new Decoder(Sha256.of(input)).i64() | 1;
    }

    /** {@code argument} is the request's, in either form. */
    public static long hash(long salt, Request request, byte[] argument) {

        Encoder start = salt == UNSALTED
                ? new Encoder().string(request.owner()).string(request.method())
                : new Encoder().i64(salt).optionalString(request.idempotencyKey());
        long hash = new Decoder(Sha256.of(start.buffer(), start.size(), argument)).i64();
        return salt == UNSALTED ? hash : hash >>> (Long.SIZE - HASH_BITS);
    }

    static long readHash(Decoder in) {
        return Integer.toUnsignedLong(in.i32()) << 16 | in.u8() << 8 | in.u8();
    }

    static void writeHash(long hash, Encoder out) {
        out.i32((int) (hash >>> 16)).u8((int) (hash >>> 8) & 0xFF).u8((int) hash & 0xFF);
    }

    public boolean wasTypedAs(Request request) {
        return matches(typed, request, request.argument());
    }

    public boolean wasUnderstoodAs(Request request, byte[] argument) {
        return matches(understood, request, argument);
    }

    private boolean matches(long kept, Request request, byte[] argument) {
        long hash = hash(salt, request, argument);
        if (salt == UNSALTED) {
            return (int) kept == (int) hash;
        }
        return caller.equals(request.owner()) && method.equals(request.method()) && kept == hash;
    }
}
