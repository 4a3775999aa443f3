package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica for its group's part of a table. The answer is an {@link Exported}.
 *
 * @param page where to go on with the rows at the frame, or null for the changes after it
 * @param firstRow how many changes of the first block the asker has already
 */
public record AskExport(
        long id,
        String service,
        String table,
        long frame,
        @Nullable ScanPart page,
        int firstRow) implements LinkMessage {
    /** Asks for the next piece of a block. */
    AskExport within(long stamp, int row) {
        return new AskExport(id, service, table, stamp - 1, null, row);
    }

    /** Asks for the same page, of a table that is known to have lasted. */
    AskExport unchecked() {
        return new AskExport(
                id, service, table, frame, Objects.requireNonNull(page).ofTableSince(ScanPart.UNCHECKED), firstRow);
    }

    /** But for its id. */
    boolean isSameAs(AskExport other) {
        Encoder own = new Encoder();
        Encoder others = new Encoder();
        new AskExport(other.id, service, table, frame, page, firstRow).write(own);
        other.write(others);
        return Arrays.equals(own.toBytes(), others.toBytes());
    }

    public static AskExport read(Decoder in) {
        return new AskExport(
                in.i64(),
                in.string(),
                in.string(),
                in.i64(),
                in.bool() ? ScanPart.read(in) : null,
                in.below(Integer.MAX_VALUE));
    }

    @Override
    public Tag tag() {
        return Tag.ASK_EXPORT;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).string(service).string(table).i64(frame).bool(page != null);
        if (page != null) {
            page.write(out);
        }
        out.varint(firstRow);
    }
}
