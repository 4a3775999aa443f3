package dev.stillframe.core.app;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;

/**
 * How far one shard has come with an index that was added to its rows, or that a lost majority has put in doubt. It is a row of that shard, which changes with the entries that it
 * speaks of, and moves with them. An index that has no such row in a shard is whole there.
 *
 * @param next the first key that this stage has yet to look at, without its table's prefix
 * @param rows how many it has looked at
 */
@SuppressWarnings("ArrayRecordComponent")
public record IndexFill(Stage stage, byte[] next, long rows) {
    /** In the order in which they come, which is part of the stored format. */
    public enum Stage {
        /** Deletes each entry that is not its row's. The others stay, and so go on guarding their unique keys. */
        CLEARING,
        /** Gives each row its entry. */
        FILLING,
        /** Looks in every shard for a second row with the key of each entry. Only a unique index has it. */
        CHECKING
    }

    public static IndexFill beginning(Stage stage) {
        return new IndexFill(stage, new byte[0], 0);
    }

    public boolean isBehind(IndexFill other) {
        return stage == other.stage ? Arrays.compareUnsigned(next, other.next) < 0 : stage.compareTo(other.stage) < 0;
    }

    static IndexFill of(byte[] bytes) {
        var in = new Decoder(bytes);
        return new IndexFill(in.oneOf(Stage.values()), in.bytes(), in.varint());
    }

    byte[] toBytes() {
        return new Encoder().varint(stage.ordinal()).bytes(next).varint(rows).toBytes();
    }
}
