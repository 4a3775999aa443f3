package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;

/** What an archive keeps of a block: all but its calls' arguments and results. */
record SavedBlock(Header header, Changes changes, Changes internal) {
    static SavedBlock read(Decoder in) {
        return new SavedBlock(Header.read(in), Changes.read(in), Changes.read(in));
    }

    void write(Encoder out) {
        header.write(out);
        internal.write(changes.write(out));
    }
}
