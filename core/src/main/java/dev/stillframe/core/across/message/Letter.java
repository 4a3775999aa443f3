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
 * @param maker stands for the release that made every record of the argument, or else of the outcome, during a rollback, if one did. None does before cluster version 3
 */
public record Letter(
        String sender,
        String method,
        byte[] argument,
        @Nullable String callback,
        byte[] context,
        @Nullable Result reply,
        long maker) {
    public static final long ANY_MAKER = 0;

    private static final int HAS_REPLY = 1;
    private static final int HAS_MAKER = 2;

    public Letter(
            String sender,
            String method,
            byte[] argument,
            @Nullable String callback,
            byte[] context,
            @Nullable Result reply) {
        this(sender, method, argument, callback, context, reply, ANY_MAKER);
    }

    static Letter read(Decoder in) {
        String sender = in.string();
        String method = in.string();
        byte[] argument = in.bytes();
        String callback = in.optionalString();
        byte[] context = in.bytes();
        int mark = in.below((HAS_REPLY | HAS_MAKER) + 1);
        return new Letter(
                sender,
                method,
                argument,
                callback,
                context,
                (mark & HAS_REPLY) != 0 ? Result.read(in) : null,
                (mark & HAS_MAKER) != 0 ? in.i64() : ANY_MAKER);
    }

    void write(Encoder out) {
        out.string(sender)
                .string(method)
                .bytes(argument)
                .optionalString(callback)
                .bytes(context)
                .u8((reply != null ? HAS_REPLY : 0) | (maker != ANY_MAKER ? HAS_MAKER : 0));
        if (reply != null) {
            Result.write(reply, out);
        }
        if (maker != ANY_MAKER) {
            out.i64(maker);
        }
    }

    /** A timer's letter as it is sent. 0.2.0 ignores the context of a letter with no callback. */
    public Letter dueAt(long micros) {
        return new Letter(
                sender, method, argument, null, new Encoder().varint(micros).toBytes(), null, maker);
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

    public Letter madeBy(long release) {
        return new Letter(sender, method, argument, callback, context, reply, release);
    }

    public long bytes() {
        return (long) argument.length + context.length + (reply == null ? 0 : reply.size());
    }
}
