package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Topology;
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
 * @param custody what they are a part of. Release 0.2.0 neither writes nor reads this
 */
public record Exported(
        long id,
        Outcome outcome,
        long upTo,
        List<Line> lines,
        @Nullable Page next,
        @Nullable Custody custody) implements LinkMessage {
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
        LACKING,
        /** The group has no such table. Release 0.2.0 is told {@link #NOT_NOW}. */
        ABSENT
    }

    /**
     * @param since the replica knows nothing of the table before this stamp, so its group may have held more
     * @param groups for rows, those that had the table's shards at the frame
     */
    record Custody(long since, List<Tenure> tenures, List<Integer> groups) {}

    /** A row or a change, as a JSON object. */
    public record Line(long stamp, String json) {}

    static Exported of(long id, Outcome outcome) {
        return new Exported(id, outcome, 0, List.of(), null, null);
    }

    static Exported lacking(long id, String reason) {
        return new Exported(id, Outcome.LACKING, 0, List.of(new Line(0, reason)), null, null);
    }

    /** Only the changes that are stamped before this. */
    Exported before(long stamp) {
        List<Line> earlier = lines.stream().filter(line -> line.stamp() < stamp).toList();
        return new Exported(id, Outcome.SOME, stamp - 1, earlier, null, custody);
    }

    /** The stamp before which the replica knows nothing. */
    long since() {
        return outcome == Outcome.TOO_OLD ? Long.MAX_VALUE : custody == null ? Long.MIN_VALUE : custody.since();
    }

    List<Tenure> tenures() {
        return custody == null ? List.of() : custody.tenures();
    }

    public static Exported read(Decoder in) {
        return new Exported(
                in.i64(),
                in.oneOf(OUTCOMES),
                in.i64(),
                in.list(line -> new Line(line.i64(), line.string())),
                in.bool() ? Page.read(in) : null,
                in.remaining() > 0
                        ? new Custody(in.i64(), in.list(Tenure::read), in.list(_ -> in.below(Topology.MOST_GROUPS)))
                        : null);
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
        if (custody != null) {
            out.i64(custody.since())
                    .list(custody.tenures(), Tenure::write)
                    .list(custody.groups(), (group, to) -> to.varint(group));
        }
    }
}
