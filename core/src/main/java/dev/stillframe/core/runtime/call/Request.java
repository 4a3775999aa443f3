package dev.stillframe.core.runtime.call;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * One call from outside.
 *
 * @param argument JSON, as the client sent it
 * @param deadlineMs the time allowed, or 0 for the default
 * @param caller the name of the client's key, or an end user with their claims, as {@link dev.stillframe.api.Caller#of} writes them
 * @param admin whether the caller may call methods that are exposed to the admin only
 * @param traceparent the W3C trace context that its trace should name
 * @param callId what the client calls this one call of a keyed update, however many tries it or a proxy makes of it
 * @param settles whether it runs nothing, and only asks for the reply to that call, or else bars its tries
 * @param shardOnly whether the caller may use this name only for a shard, and not for a service that is named like one
 */
public record Request(
        boolean update,
        String service,
        String method,
        byte[] argument,
        @Nullable String token,
        int deadlineMs,
        Consistency consistency,
        @Nullable String idempotencyKey,
        boolean proof,
        boolean trace,
        String caller,
        boolean admin,
        @Nullable String traceparent,
        @Nullable String callId,
        boolean settles,
        boolean shardOnly) {

    public static final String ANONYMOUS = "anonymous";

    private static final Consistency[] CONSISTENCIES = Consistency.values();
    private static final int SETTLES = 1;
    private static final int SHARD_ONLY = 2;

    /** A call that belongs to no wider trace. */
    public Request(
            boolean update,
            String service,
            String method,
            byte[] argument,
            @Nullable String token,
            int deadlineMs,
            Consistency consistency,
            @Nullable String idempotencyKey,
            boolean proof,
            boolean trace,
            String caller,
            boolean admin) {
        this(
                update,
                service,
                method,
                argument,
                token,
                deadlineMs,
                consistency,
                idempotencyKey,
                proof,
                trace,
                caller,
                admin,
                null,
                null,
                false,
                false);
    }

    /** A read with every default. */
    public static Request read(String service, String method, byte[] argument, @Nullable String token) {
        return new Request(
                false, service, method, argument, token, 0, Consistency.FRAME, null, false, false, ANONYMOUS, true);
    }

    /** An update with every default. */
    public static Request update(String service, String method, byte[] argument, @Nullable String idempotencyKey) {
        return new Request(
                true,
                service,
                method,
                argument,
                null,
                0,
                Consistency.FRAME,
                idempotencyKey,
                false,
                false,
                ANONYMOUS,
                true);
    }

    public static Request parse(Decoder in) {
        int flags;
        return new Request(
                in.bool(),
                in.string(),
                in.string(),
                in.bytes(),
                in.optionalString(),
                in.below(Integer.MAX_VALUE),
                in.oneOf(CONSISTENCIES),
                in.optionalString(),
                in.bool(),
                in.bool(),
                in.string(),
                in.bool(),
                in.optionalString(),
                in.optionalString(),
                ((flags = in.below(4)) & SETTLES) != 0,
                (flags & SHARD_ONLY) != 0);
    }

    public void write(Encoder out) {
        out.bool(update)
                .string(service)
                .string(method)
                .bytes(argument)
                .optionalString(token)
                .varint(Math.min(deadlineMs, Integer.MAX_VALUE - 1)); // A reader takes only lower numbers.
        out.varint(consistency.ordinal())
                .optionalString(idempotencyKey)
                .bool(proof)
                .bool(trace)
                .string(caller)
                .bool(admin)
                .optionalString(traceparent)
                .optionalString(callId)
                .varint((settles ? SETTLES : 0) | (shardOnly ? SHARD_ONLY : 0));
    }

    public boolean byUser() {
        return isUser(caller);
    }

    public static boolean isUser(String caller) {
        return caller.indexOf('?') >= 0;
    }

    /** Whose call it is. A user's claims are left out, since a retry may bring a newer token. */
    public String owner() {
        return ownerOf(caller);
    }

    public static String ownerOf(String caller) {
        int claims = caller.indexOf('&');
        return claims < 0 ? caller : caller.substring(0, claims);
    }

    /** What its receipt is filed under. Each user's keys lie apart from all others, behind a character that no header can hold. */
    public @Nullable String receiptKey() {
        return idempotencyKey != null && byUser() ? "\0\0" + owner() + "\0" + idempotencyKey : idempotencyKey;
    }

    /** The time allowed, in microseconds. A client cannot know the cluster's limit, so it may ask for more. */
    public long allowedMicros(Limits limits) {
        return deadlineMs > 0
                ? Math.min(deadlineMs * 1000L, limits.micros(Limit.MAX_DEADLINE_MS))
                : limits.micros(update ? Limit.UPDATE_DEADLINE_MS : Limit.READ_DEADLINE_MS);
    }

    /** What set its deadline. */
    public String describeDeadline(Limits limits) {
        if (deadlineMs <= 0) {
            return limits.describe(update ? Limit.UPDATE_DEADLINE_MS : Limit.READ_DEADLINE_MS);
        }
        return deadlineMs > limits.get(Limit.MAX_DEADLINE_MS)
                ? limits.describe(Limit.MAX_DEADLINE_MS)
                : "the caller allowed " + deadlineMs + " ms";
    }

    /** The same call, addressed to one shard. Its leader needs the token only for its mark. */
    public Request to(String shard) {
        return copy(shard, TokenMark.of(token) == TokenMark.NONE ? null : token, callId, settles);
    }

    public Request withoutToken() {
        return copy(service, null, callId, settles);
    }

    /** The same update, as a try of a call with this id. */
    public Request asTryOf(@Nullable String id) {
        return copy(service, token, id, false);
    }

    /** What settles the call of which this is a try. */
    public Request settling() {
        return copy(service, null, callId, true);
    }

    private Request copy(String shard, @Nullable String seen, @Nullable String id, boolean settling) {
        return new Request(
                update,
                shard,
                method,
                argument,
                seen,
                deadlineMs,
                consistency,
                idempotencyKey,
                proof,
                trace,
                caller,
                admin,
                traceparent,
                id,
                settling,
                shardOnly && shard.equals(service));
    }
}
