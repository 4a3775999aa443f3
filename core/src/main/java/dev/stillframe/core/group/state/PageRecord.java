package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A node or a large value as it lies in a page file. The hash that its parent has for it vouches for its rows, and its checksum
 * for the places and sizes, which no hash covers.
 *
 * <pre>
 * inner:     separators, a reference to each child, checksum (4 bytes)
 * leaf:      its rows as in a chunk, then each large value's hash and place, checksum
 * value:     its bytes
 * reference: LEAF or INNER, bytes, hash, place
 * </pre>
 */
final class PageRecord {
    private static final ThreadLocal<Hasher> HASHER = ThreadLocal.withInitial(Hasher::new);

    private PageRecord() {}

    /** @param places one for each of {@code parts}, which are those of {@code page} */
    static void write(Pageable page, @Nullable Pageable[] parts, @Nullable Place[] places, Encoder out) {
        int start = out.size();
        switch (page) {
            case Blob blob -> {
                out.raw(blob.value());
                return;
            }
            case Leaf leaf -> leaf.writeRows(out);
            case Subtree inner -> Page.writeKeys(inner.page(), out);
        }
        for (int i = 0; i < parts.length; i++) {
            Place place = places[i];
            if (place != null && parts[i] instanceof Subtree child) {
                writeReference(child, place, out);
            } else if (place != null && parts[i] instanceof Blob blob) {
                place.write(blob.writeHash(out));
            }
        }
        out.i32(checksum(out.buffer(), start, out.size() - start));
    }

    static void writeReference(Subtree node, Place place, Encoder out) {
        out.u8(node instanceof Inner ? Subtree.INNER : Subtree.LEAF).varint(node.bytes());
        place.write(node.writeHash(out));
    }

    /** A node whose contents are yet to be read. */
    static Subtree readReference(Decoder in, PageFile[] files) {
        Subtree node = in.u8() == Subtree.INNER ? new Inner() : new Leaf();
        long bytes = in.varint();
        node.setHash(in, bytes);
        node.moveTo(Place.read(in, files));
        return node;
    }

    static void skipReference(Decoder in) {
        in.skip(1);
        var _ = in.varint();
        in.skip(Sha256.BYTES);
        Place.skip(in);
    }

    /** The children in the record of an inner node that has just been written. */
    static StoredChildren childrenIn(byte[] record, Place place) {
        Decoder in = new Decoder(record);
        return new StoredChildren(in, Page.readKeys(in).length + 1, place.span().files);
    }

    /** A loaded copy of a page, which has that page's hash. */
    static Pageable read(Pageable wanted, Place place) {
        try {
            Hasher hasher = HASHER.get();
            Pageable copy = switch (wanted) {
                case Blob _ -> hasher.blob(recordAt(place));
                case Leaf _ -> hasher.hash(readLeaf(contentsAt(place), place.span().files));
                case Subtree _ -> hasher.hash(readInner(contentsAt(place), place.span().files));
            };
            if (!copy.hasHashOf(wanted) || copy.bytes() != wanted.bytes()) {
                throw new MalformedException("it does not have the hash that its parent has for it");
            }
            return copy;
        } catch (IOException | MalformedException e) {
            throw new DamagedPage(place, e);
        }
    }

    /** Whether the disk still has what was written there. */
    static boolean isIntact(Blob blob, Place place) {
        try {
            var _ = read(blob, place);
            return true;
        } catch (DamagedPage _) {
            return false;
        }
    }

    /** The same for nodes that lie near each other in one file, in order. It reads them all at once. */
    static boolean areIntact(List<Place> places) {
        Place first = places.getFirst();
        try {
            byte[] records =
                    first.span().newest().read(first.offset(), places.getLast().end() - first.offset());
            for (Place place : places) {
                var _ = checked(records, place.offset() - first.offset(), place.length());
            }
            return true;
        } catch (IOException | MalformedException _) {
            return false;
        }
    }

    private static byte[] recordAt(Place place) throws IOException {
        return place.span().newest().read(place.offset(), place.length());
    }

    private static Decoder contentsAt(Place place) throws IOException {
        return checked(recordAt(place), 0, place.length());
    }

    private static Decoder checked(byte[] bytes, int offset, int recordLength) {
        int length = recordLength - Integer.BYTES;
        if (length <= 0
                || new Decoder(bytes, offset + length, Integer.BYTES).i32() != checksum(bytes, offset, length)) {
            throw new MalformedException("it fails its checksum");
        }
        return new Decoder(bytes, offset, length);
    }

    private static Inner readInner(Decoder in, PageFile[] files) {
        byte[][] separators = Page.readKeys(in);
        Subtree[] children = new Subtree[separators.length + 1];
        Arrays.fill(children, new StoredChildren(in, children.length, files));
        return new Inner(Page.ofKeys(separators), children);
    }

    private static Leaf readLeaf(Decoder in, PageFile[] files) {
        Leaf.Outline rows = Leaf.readRows(in);
        @Nullable Blob[] blobs = new Blob[rows.lengths().length];
        for (int i = 0; i < blobs.length; i++) {
            if (rows.hasBlob(i)) {
                Blob blob = new Blob(rows.lengths()[i], in);
                blob.moveTo(Place.read(in, files));
                blobs[i] = blob;
            }
        }
        return new Leaf(rows.page(), blobs);
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
