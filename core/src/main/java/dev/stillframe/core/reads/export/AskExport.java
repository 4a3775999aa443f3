package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica for its group's part of a table. The answer is an {@link Exported}.
 *
 * @param page where to go on with the rows at the frame, or null for the changes after it
 * @param byTenure whether the asker goes by {@link Tenure}s. Release 0.2.0 does not, and neither writes nor reads this
 */
public record AskExport(
        long id,
        String service,
        String table,
        long frame,
        @Nullable Page page,
        boolean byTenure) implements LinkMessage {
    public static AskExport read(Decoder in) {
        return new AskExport(
                in.i64(),
                in.string(),
                in.string(),
                in.i64(),
                in.bool() ? Page.read(in) : null,
                in.remaining() > 0 && in.bool());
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
        out.bool(byTenure);
    }
}
