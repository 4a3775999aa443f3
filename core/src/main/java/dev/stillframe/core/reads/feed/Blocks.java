package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the sender's group's certified blocks.
 *
 * @param base the height before them, if the sender cannot go on from the subscriber's own, or is below it
 */
public record Blocks(@Nullable Header base, List<Block> blocks) implements LinkMessage {
    /** A block's header, and the changes that it covers. */
    public record Block(Header header, Changes changes) {
        private static final int HEADER_BYTES = 192;

        long bytes() {
            return HEADER_BYTES + (long) changes.bytes();
        }
    }

    public static Blocks read(Decoder message) {
        // Changes stay in the array that they are read from, and a link's is only lent.
        Decoder in = new Decoder(message.raw(message.remaining()));
        return new Blocks(
                in.bool() ? Header.read(in) : null,
                in.list(block -> new Block(Header.read(block), Changes.read(block))));
    }

    @Override
    public Tag tag() {
        return Tag.BLOCKS;
    }

    @Override
    public void write(Encoder out) {
        out.bool(base != null);
        if (base != null) {
            base.write(out);
        }
        out.list(blocks, (block, to) -> {
            block.header().write(to);
            block.changes().write(to);
        });
    }
}
