package dev.stillframe.core.across.message;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Result;
import org.jspecify.annotations.Nullable;

/**
 * What a message says.
 *
 * @param sender the plain name of the sending service
 * @param argument the handler's argument, or a callback's context
 * @param callback the sender's method that wants the outcome, if any
 * @param context what that method is given beside the outcome. With none, it may hold the time of a timer
 * @param reply the outcome, if this message calls a callback
 */
public record Letter(
        String sender,
        String method,
        byte[] argument,
        @Nullable String callback,
        byte[] context,
        @Nullable Result reply) {
    private static final int HAS_REPLY = 1;

    /** Some stored letters end in eight more bytes, which mean nothing. */
    private static final int HAS_PADDING = 2;

    static Letter read(Decoder in) {
        String sender = in.string();
        String method = in.string();
        byte[] argument = in.bytes();
        String callback = in.optionalString();
        byte[] context = in.bytes();
        int mark = in.below((HAS_REPLY | HAS_PADDING) + 1);
        Result reply = (mark & HAS_REPLY) != 0 ? Result.read(in) : null;
        in.skip((mark & HAS_PADDING) != 0 ? Long.BYTES : 0);
        return new Letter(sender, method, argument, callback, context, reply);
    }

    void write(Encoder out) {
        out.string(sender)
                .string(method)
                .bytes(argument)
                .optionalString(callback)
                .bytes(context)
                .u8(reply != null ? HAS_REPLY : 0);
        if (reply != null) {
            Result.write(reply, out);
        }
    }

    /** A timer's letter as it is sent. Its time lies in the context, which a letter with no callback does not need. */
    public Letter dueAt(long micros) {
        return new Letter(
                sender, method, argument, null, new Encoder().varint(micros).toBytes(), null);
    }

    /** The same for a timer whose sender could not tell which shard has its key today. A byte after the time says so. */
    public Letter unroutedAt(long micros) {
        return new Letter(
                sender,
                method,
                argument,
                null,
                new Encoder().varint(micros).bool(true).toBytes(),
                null);
    }

    public boolean isUnrouted() {
        return wasTimer() && context.length > new Encoder().varint(dueMicros()).size();
    }

    /** As an operator sends it again, which may be out of order. */
    public Letter retried() {
        return isUnrouted() ? dueAt(dueMicros()) : this;
    }

    /** The earliest time that its handler may see, since the receiver's group may be behind the sender's. */
    public long dueMicros() {
        return wasTimer() ? new Decoder(context).varint() : 0;
    }

    public boolean wasTimer() {
        return callback == null && context.length > 0;
    }

    /** What its method must be. */
    public ServiceMethod.Kind kind() {
        return reply == null ? ServiceMethod.Kind.UPDATE : ServiceMethod.Kind.CALLBACK;
    }

    /** The letter that takes an outcome back, or null if none was asked for. */
    public @Nullable Letter answer(String service, Result outcome) {
        return callback == null ? null : new Letter(service, callback, context, null, new byte[0], outcome);
    }

    /** An outside call's letter, whose context holds the call, as its callback gets it. */
    public Letter telling(Result outcome) {
        return new Letter(sender, method, argument, null, new byte[0], outcome);
    }

    Letter holding(byte[] call) {
        return new Letter(sender, method, argument, null, call, reply);
    }

    public Letter with(byte[] otherArgument, @Nullable Result otherReply) {
        return new Letter(sender, method, otherArgument, callback, context, otherReply);
    }

    public Letter withoutCallback() {
        return new Letter(sender, method, argument, null, new byte[0], reply);
    }

    public long bytes() {
        return (long) argument.length + context.length + (reply == null ? 0 : reply.size());
    }
}
