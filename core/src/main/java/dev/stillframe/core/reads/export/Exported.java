package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One group's part of a table's rows or changes.
 *
 * @param upTo for changes, the stamp through which these are all. Lines with a later one are a piece of the next block
 * @param next for rows, the page after these, or null if they are the table's last
 * @param custody what they are a part of, or null if the replica gives none
 * @param firstRow how many changes of the first block were left out, as asked
 */
public record Exported(
        long id,
        Outcome outcome,
        long upTo,
        List<Line> lines,
        @Nullable ScanPart next,
        @Nullable Custody custody,
        int firstRow)
        implements LinkMessage {
    /** The most JSON of one row, or of the changes of one block, which no client gets in parts. */
    static final long MOST_JSON_BYTES = 16 << 20;

    private static final int LINE_OVERHEAD_BYTES = 64;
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
        /** The group has no such table. */
        ABSENT
    }

    /**
     * @param since the replica knows nothing of the table before this stamp, so its group may have held more
     * @param writers for rows, the groups that had the table's shards at the frame, or had borrowed rows of the page. For changes, those that have
     *     borrowed rows since the frame. A borrower gives each change as it is made, and this group does again once it has the row back
     * @param columns for rows, {@code key} and {@code value}, or for a record each of its fields, as in {@code value.title}
     * @param stopped for changes, whether the group will never make more
     */
    record Custody(long since, List<Tenure> tenures, List<Writer> writers, List<String> columns, boolean stopped) {
        List<Integer> groups() {
            return writers.stream().map(Writer::group).toList();
        }
    }

    /** A group that may have changed the table, though not up to the stamp {@code after}. */
    record Writer(int group, long after) {}

    /** A row or a change, as a JSON object in UTF-8. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Line(long stamp, byte[] json) {}

    static Exported of(long id, Outcome outcome) {
        return new Exported(id, outcome, 0, List.of(), null, null, 0);
    }

    static Exported lacking(long id, String reason) {
        Line line = new Line(0, reason.getBytes(StandardCharsets.UTF_8));
        return new Exported(id, Outcome.LACKING, 0, List.of(line), null, null, 0);
    }

    /** What a line of this length takes of the heap. */
    static long heapBytesOf(long length) {
        return LINE_OVERHEAD_BYTES + HeapBytes.of(length);
    }

    static long heapBytesOf(List<Line> lines) {
        return lines.stream().mapToLong(line -> heapBytesOf(line.json().length)).sum();
    }

    static long jsonBytesOf(List<Line> lines) {
        return lines.stream().mapToLong(line -> line.json().length).sum();
    }

    /** What can be learnt of a message without building it. */
    record Outline(long id, long heapBytes) {
        /** Leaves the decoder where it is. */
        static Outline of(Decoder message) {
            Decoder in = new Decoder(message.buffer(), message.position(), message.remaining());
            long id = in.i64();
            in.oneOf(OUTCOMES);
            in.i64();
            long heapBytes = 0;
            for (int left = in.count(); left > 0; left--) {
                in.i64();
                int length = in.count();
                in.skip(length);
                heapBytes += heapBytesOf(length);
            }
            return new Outline(id, heapBytes);
        }
    }

    /** Whether its changes are only the start of a block, which is stamped just after {@link #upTo}. */
    boolean isUnfinished() {
        return outcome == Outcome.SOME && !lines.isEmpty() && lines.getLast().stamp() > upTo;
    }

    /** Whether that is the next piece of this unfinished block. */
    boolean goesOnWith(Exported piece) {
        return isUnfinished()
                && piece.firstRow == lines.size()
                && !piece.lines.isEmpty()
                && piece.lines.stream().allMatch(line -> line.stamp() == upTo + 1);
    }

    /** It ends with that block, since this custody may reach no further. */
    Exported plus(Exported piece) {
        List<Line> both = new ArrayList<>(lines);
        both.addAll(piece.lines);
        return new Exported(id, Outcome.SOME, piece.isUnfinished() ? upTo : upTo + 1, both, null, custody, 0);
    }

    /** Only the changes that are stamped before this. */
    Exported before(long stamp) {
        List<Line> earlier = lines.stream().filter(line -> line.stamp() < stamp).toList();
        return new Exported(id, Outcome.SOME, stamp - 1, earlier, null, custody, 0);
    }

    /** The stamp before which the replica knows nothing. */
    long since() {
        return outcome == Outcome.TOO_OLD ? Long.MAX_VALUE : custody == null ? Long.MIN_VALUE : custody.since();
    }

    List<String> columns() {
        return custody == null ? List.of() : custody.columns();
    }

    List<Tenure> tenures() {
        return custody == null ? List.of() : custody.tenures();
    }

    public static Exported read(Decoder in) {
        return new Exported(
                in.i64(),
                in.oneOf(OUTCOMES),
                in.i64(),
                in.list(line -> new Line(line.i64(), line.bytes())),
                in.bool() ? ScanPart.read(in) : null,
                in.bool()
                        ? new Custody(
                                in.i64(),
                                in.list(Tenure::read),
                                in.list(_ -> new Writer(in.below(Topology.MOST_GROUPS), in.i64())),
                                in.list(Decoder::string),
                                in.bool())
                        : null,
                in.below(Integer.MAX_VALUE));
    }

    /** In a buffer that never has to grow, which would be one more copy. */
    Encoder encoded() {
        Encoder frame = new Encoder();
        new Exported(id, outcome, upTo, List.of(), next, custody, firstRow).write(frame);
        Encoder out = new Encoder(Math.toIntExact(frame.size() + jsonBytesOf(lines) + 16L * (lines.size() + 1)));
        write(out);
        return out;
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
                .list(lines, (line, to) -> to.i64(line.stamp()).bytes(line.json()));
        out.bool(next != null);
        if (next != null) {
            next.write(out);
        }
        out.bool(custody != null);
        if (custody != null) {
            out.i64(custody.since())
                    .list(custody.tenures(), Tenure::write)
                    .list(
                            custody.writers(),
                            (writer, to) -> to.varint(writer.group()).i64(writer.after()))
                    .list(custody.columns(), (column, to) -> to.string(column))
                    .bool(custody.stopped());
        }
        out.varint(firstRow);
    }
}
