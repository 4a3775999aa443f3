package dev.stillframe.core.ledger;

import dev.stillframe.core.checkpoint.Checkpoint;
import dev.stillframe.core.state.Snapshot;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import dev.stillframe.core.wire.MalformedException;
import java.util.Arrays;

/**
 * A height, with the snapshot that its block left.
 *
 * @param changes what the block did to the rows that reads use. Nothing for a base, or a header of format 1
 * @param copiedBytes what keeping the snapshot before this one costs
 */
public record AppliedBlock(Header header, byte[] digest, Snapshot state, Changes changes, long copiedBytes) {
    /** A height with nothing before it in the window. */
    public static AppliedBlock base(Header header, Snapshot state) {
        return new AppliedBlock(header, header.digest(), state, Changes.NONE, 0);
    }

    /** The height that a checkpoint holds. */
    public static AppliedBlock of(Checkpoint checkpoint) {
        Header header = Header.read(new Decoder(checkpoint.header()));
        if (header.height() != checkpoint.height()
                || !Arrays.equals(header.root(), checkpoint.state().rootHash())) {
            throw new MalformedException(
                    "the state in the checkpoint of height " + checkpoint.height() + " is not that height's");
        }
        return base(header, checkpoint.state());
    }

    public Checkpoint checkpoint() {
        Encoder encoded = new Encoder();
        header.write(encoded);
        return new Checkpoint(height(), encoded.toBytes(), state);
    }

    public Written written() {
        var written = new Written.Builder();
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            written.add(row.key());
        }
        return written.build();
    }

    public long height() {
        return header.height();
    }

    public long stamp() {
        return header.stamp();
    }
}
