package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One group's part of a table's rows or changes.
 *
 * @param upTo for changes, the stamp through which these are all
 * @param next for rows, the page after these, or null if they are the table's last
 */
public record Exported(
        long id,
        Outcome outcome,
        long upTo,
        List<Line> lines,
        @Nullable Page next) implements LinkMessage {
    private static final Outcome[] OUTCOMES = Outcome.values();

    /** How it went. */
    public enum Outcome {
        ALL,
        /** More changes are at hand than were sent. */
        SOME,
        /** The page's shard is not this group's. */
        ELSEWHERE,
        RESHARDED,
        TOO_OLD,
        NOT_NOW,
        /** A row cannot be given. The only line is the reason, as plain text. */
        LACKING
    }

    /** A row or a change, as a JSON object. */
    public record Line(long stamp, String json) {}

    static Exported of(long id, Outcome outcome) {
        return new Exported(id, outcome, 0, List.of(), null);
    }

    static Exported lacking(long id, String reason) {
        return new Exported(id, Outcome.LACKING, 0, List.of(new Line(0, reason)), null);
    }

    public static Exported read(Decoder in) {
        return new Exported(
                in.i64(),
                in.oneOf(OUTCOMES),
                in.i64(),
                in.list(line -> new Line(line.i64(), line.string())),
                in.bool() ? Page.read(in) : null);
    }

    @Override
    public Tag tag() {
        return Tag.EXPORTED;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id)
                .varint(outcome.ordinal())
                .i64(upTo)
                .list(lines, (line, to) -> to.i64(line.stamp()).string(line.json()));
        out.bool(next != null);
        if (next != null) {
            next.write(out);
        }
    }
}
