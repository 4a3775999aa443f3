package dev.stillframe.bench.load;

import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.workload.PageKind;
import dev.stillframe.bench.workload.UpdateKind;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * One request and its end.
 *
 * @param server the one that it went to, by its place among the target's
 * @param serial an update's number within its lane, which its idempotency key holds
 * @param afterWrite whether it is the extra page that follows an update
 * @param dueMicros when it was due, from the end of the warm-up, so negative during it
 * @param lateMicros how long after that it went to a connection, which may still have had to open
 * @param latencyMicros how long after it was due it ended
 * @param tokenFrame the frame of the token that it carried, or 0
 */
public record Visit(
        Call call,
        int server,
        int serial,
        boolean afterWrite,
        long dueMicros,
        long lateMicros,
        long latencyMicros,
        long tokenFrame,
        Reply reply) {
    private static final PageKind[] PAGE_KINDS = PageKind.values();
    private static final UpdateKind[] UPDATE_KINDS = UpdateKind.values();

    public long second() {
        return Math.floorDiv(dueMicros, 1_000_000);
    }

    public long endMicros() {
        return dueMicros + latencyMicros;
    }

    public String describe() {
        String token = tokenFrame == 0 ? "" : " with a token of frame " + tokenFrame;
        String got = switch (reply) {
            case Reply.Answer answer -> "frame " + answer.frame() + " and heights " + answer.heights();
            case Reply.Failure failure -> failure.code() + " " + failure.message();
        };
        return "%s, due at %.3f s%s, got %s".formatted(call.describe(), (double) dueMicros / 1e6, token, got);
    }

    static Visit read(Decoder in) {
        Call call = switch (in.u8()) {
            case 0 -> new Call.Page(in.oneOf(PAGE_KINDS), id(in), id(in), id(in), id(in));
            case 1 -> new Call.Update(in.oneOf(UPDATE_KINDS), id(in), id(in), id(in));
            default -> new Call.Runaway(in.bool(), id(in), id(in));
        };
        return new Visit(call, id(in), id(in), in.bool(), in.i64(), in.varint(), in.varint(), in.i64(), Reply.read(in));
    }

    void write(Encoder out) {
        switch (call) {
            case Call.Page(var kind, int user, int session, int subject, int items) ->
                ids(out.u8(0).varint(kind.ordinal()), user, session, subject, items);
            case Call.Update(var kind, int user, int product, int amount) ->
                ids(out.u8(1).varint(kind.ordinal()), user, product, amount);
            case Call.Runaway(boolean cyclic, int user, int product) ->
                ids(out.u8(2).bool(cyclic), user, product);
        }
        ids(out, server, serial);
        out.bool(afterWrite)
                .i64(dueMicros)
                .varint(lateMicros)
                .varint(latencyMicros)
                .i64(tokenFrame);
        reply.write(out);
    }

    /** Ids are stored one higher, since a call with no user has -1. */
    private static void ids(Encoder out, int... ids) {
        for (int id : ids) {
            out.varint(id + 1L);
        }
    }

    private static int id(Decoder in) {
        return (int) (in.varint() - 1);
    }
}
