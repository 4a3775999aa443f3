package dev.stillframe.core.reads.watch;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.reads.chain.Chain;
import dev.stillframe.core.reads.reuse.Footprint;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Response;
import org.jspecify.annotations.Nullable;

/**
 * What a watched read came to at one frame, which has yet to be judged.
 *
 * @param content the result's JSON alone, or the failure
 * @param footprint null if what it depends on is unknown, as it is for a run on another node
 */
public record Observation(
        Summary summary, Response content, @Nullable Footprint footprint) {
    public static Observation of(Chain ended, Response content) {
        byte[] hashed = switch (content) {
            case Answer answer -> answer.json();
            case Failure _ -> {
                // Its first byte can begin no JSON.
                Encoder out = new Encoder();
                Response.write(content, out);
                yield out.toBytes();
            }
        };
        var summary = new Summary(
                ended.terms().frame(),
                ended.heights(),
                ended.lost(),
                ended.subReads(),
                Sha256.create().digest(hashed),
                ended.mayBeToldTime());
        return new Observation(summary, content, ended.footprint());
    }

    public static Observation read(Decoder in) {
        var summary =
                new Summary(in.i64(), Heights.read(in), in.list(LostTime::read), in.varint(), in.bytes(), in.bool());
        return new Observation(summary, Response.read(in), null);
    }

    public void write(Encoder out) {
        summary.heights().write(out.i64(summary.frame()));
        out.list(summary.lost(), LostTime::write)
                .varint(summary.subReads())
                .bytes(summary.hash())
                .bool(summary.toldTime());
        Response.write(content, out);
    }

    /** A failure is one too if it depends on the rows, so that the watch may have a result later. Any other ends its streams. */
    boolean isAnAnswer() {
        return !(content instanceof Failure failure)
                || switch (failure.code()) {
                    case REJECTED, SERVICE_ERROR, TOO_DEEP, CYCLE, OVER_BUDGET -> true;
                    default -> false;
                };
    }

    static long bytesOf(@Nullable Response content) {
        return switch (content) {
            case null -> 0;
            case Answer answer -> HeapBytes.of(answer.json().length);
            case Failure failure -> 2L * failure.message().length();
        };
    }
}
