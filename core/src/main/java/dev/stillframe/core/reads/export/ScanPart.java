package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A place among a table's rows, which go shard by shard and then by key.
 *
 * @param generation how often the service had been resharded when the first page was read
 * @param from the first key, without its table's prefix
 * @param sameSince the frame since which the table must not have been removed or changed its type, or {@link #UNCHECKED}
 */
public record ScanPart(long generation, int shard, byte[] from, long sameSince) {
    static final long UNCHECKED = Long.MAX_VALUE;
    static final ScanPart FIRST = new ScanPart(-1, 0, new byte[0]);

    ScanPart(long generation, int shard, byte[] from) {
        this(generation, shard, from, UNCHECKED);
    }

    ScanPart ofTableSince(long frame) {
        return new ScanPart(generation, shard, from, frame);
    }

    static ScanPart read(Decoder in) {
        return readPlace(in).ofTableSince(in.i64());
    }

    private static ScanPart readPlace(Decoder in) {
        return new ScanPart(in.varint() - 1, in.below(Integer.MAX_VALUE), in.bytes());
    }

    /** A page as a client names it, with the token of the one before, so that it is never read at an earlier frame. */
    record Named(ScanPart page, @Nullable String earlierToken) {}

    /** How often the service had been resharded, where the page before the named one was read. */
    public static long generationIn(String text) {
        return readPlace(new Decoder(Base64.getUrlDecoder().decode(text))).generation();
    }

    /** No text means the first. */
    static Named parse(@Nullable String text, String service, String table) throws Refusal {
        if (text == null) {
            return new Named(FIRST, null);
        }
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text));
            var named = new Named(readPlace(in), in.remaining() > 0 ? in.string() : null);
            if (in.remaining() == 0
                    || !in.string().equals(service)
                    || !in.string().equals(table)) {
                throw new Refusal(
                        Code.BAD_TOKEN,
                        "this page is of another table, or of an earlier release: begin again with the table's rows");
            }
            return named;
        } catch (IllegalArgumentException | MalformedException _) {
            throw new Refusal(Code.BAD_REQUEST, "this is not a page: send back the \"next\" of an answer, unchanged");
        }
    }

    Encoder write(Encoder out) {
        return writePlace(out).i64(sameSince);
    }

    private Encoder writePlace(Encoder out) {
        return out.varint(generation + 1).varint(shard).bytes(from);
    }

    /** It names its table, and through the token its cluster. */
    String text(String earlierToken, String service, String table) {
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(writePlace(new Encoder())
                        .string(earlierToken)
                        .string(service)
                        .string(table)
                        .toBytes());
    }
}
