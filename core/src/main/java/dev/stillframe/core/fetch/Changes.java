package dev.stillframe.core.fetch;

import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.ledger.Written;
import dev.stillframe.core.link.LinkMessage;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A stretch of a group's certified blocks, each with what it changed.
 *
 * @param height the height before the first block. A follower that has not reached it must forget what it cached
 * @param stamp that height's stamp
 */
public record Changes(long height, long stamp, List<Block> blocks) implements LinkMessage {
    private static final int MOST_KEYS = 1 << 15;

    /** One block's stamp and changes. */
    public record Block(long stamp, Written written) {}

    /** A ledger's changes after a height, or only its newest height if they are gone or too many. */
    static Changes after(long height, Ledger ledger) {
        AppliedBlock newest = ledger.certified();
        AppliedBlock start = ledger.atHeight(height);
        List<Block> blocks = new ArrayList<>();
        int keys = 0;
        for (long next = height + 1; start != null && next <= newest.height(); next++) {
            AppliedBlock block = Objects.requireNonNull(ledger.atHeight(next));
            blocks.add(new Block(block.stamp(), block.written()));
            keys += block.written().keys().length;
            start = keys > MOST_KEYS ? null : start;
        }
        return start == null
                ? new Changes(newest.height(), newest.stamp(), List.of())
                : new Changes(start.height(), start.stamp(), blocks);
    }

    public static Changes read(Decoder in) {
        long height = in.varint();
        long first = in.i64();
        List<Block> blocks = new ArrayList<>();
        long stamp = first;
        for (int left = in.count(); left > 0; left--) {
            stamp += in.varint();
            blocks.add(new Block(stamp, Written.read(in)));
        }
        return new Changes(height, first, blocks);
    }

    @Override
    public Tag tag() {
        return Tag.CHANGES;
    }

    @Override
    public void write(Encoder out) {
        out.varint(height).i64(stamp).varint(blocks.size());
        long previous = stamp;
        for (Block block : blocks) {
            block.written().write(out.varint(block.stamp() - previous));
            previous = block.stamp();
        }
    }
}
