package dev.stillframe.core.reads.kept;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.reads.store.Excerpt;
import dev.stillframe.core.reads.store.Piece;
import dev.stillframe.core.reads.store.Store;

/** What a {@link RowsFile} holds a series of. */
sealed interface Entry {
    int START = 0;
    int BLOCK = 1;
    int ROWS = 2;

    int VERSION = 1;
    int HEADER_BYTES = 192;

    /** About what it takes, in the file or on the heap. */
    long bytes();

    /** One that can go into a file. */
    sealed interface Written extends Entry {
        void write(Encoder out);
    }

    /** One that has come out of a file. */
    sealed interface Read extends Entry {}

    /** A file's first entry, and only that. */
    record Start(int group, long layout, Header header) implements Written, Read {
        @Override
        public long bytes() {
            return HEADER_BYTES;
        }

        @Override
        public void write(Encoder out) {
            header.write(out.u8(START).u8(VERSION).varint(group).i64(layout));
        }
    }

    record Block(Header header, Changes changes) implements Written, Read {
        @Override
        public long bytes() {
            return HEADER_BYTES + (long) changes.bytes();
        }

        @Override
        public void write(Encoder out) {
            header.write(out.u8(BLOCK));
            changes.write(out);
        }
    }

    /** Rows as they stood after the last header. */
    record Rows(Excerpt excerpt) implements Written {
        @Override
        public long bytes() {
            return excerpt.bytes();
        }

        @Override
        public void write(Encoder out) {
            excerpt.write(out.u8(ROWS));
        }
    }

    /** The same, as they come back. */
    record Restored(Piece piece, long bytes) implements Read {}

    /** @throws MalformedException if it is not one that this group's file has in that place, in this release and this store */
    static Read read(byte[] body, boolean first, int group, Store store) {
        Decoder in = new Decoder(body);
        int kind = in.u8();
        if (first != (kind == START)) {
            throw new MalformedException("it has no proper start");
        }
        return switch (kind) {
            case START -> {
                long layout = Excerpt.layoutOf(store);
                if (in.u8() != VERSION || in.varint() != group || in.i64() != layout) {
                    throw new MalformedException("it is of another release, group or size of store");
                }
                yield new Start(group, layout, Header.read(in));
            }
            case BLOCK -> new Block(Header.read(in), Changes.read(in));
            case ROWS -> new Restored(Excerpt.read(store, in), body.length);
            default -> throw new MalformedException("it has an entry of an unknown kind");
        };
    }
}
