package dev.stillframe.core.group.certify;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import java.util.Arrays;

/** A height as one replica computed it. Two marks with the same height and term come from the same log. */
public record Mark(long height, long term, byte[] digest) {
    static Mark of(AppliedBlock block) {
        return new Mark(block.height(), block.header().term(), block.digest());
    }

    static Mark read(Decoder in) {
        return new Mark(in.varint(), in.varint(), in.raw(Sha256.BYTES));
    }

    void write(Encoder out) {
        out.varint(height).varint(term).raw(digest);
    }

    /** How a mark stands to a replica's own ledger. */
    enum Match {
        AGREES,
        DIFFERS,
        UNKNOWN
    }

    Match against(Ledger ledger) {
        AppliedBlock own = ledger.atHeight(height);
        if (own == null || own.header().term() != term) {
            return Match.UNKNOWN;
        }
        return Arrays.equals(own.digest(), digest) ? Match.AGREES : Match.DIFFERS;
    }
}
