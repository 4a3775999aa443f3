package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Reads the file that has every group's blocks from one {@link Moment} to the next. Any thread may read a group's blocks.
 *
 * <pre>
 * each piece: group (4 bytes) | length (4) | CRC-32C of the contents (4) | CRC-32C of those 12 bytes (4) | contents
 * </pre>
 *
 * The last piece has the group -1, and is the {@link End}.
 */
final class MomentFile implements Closeable {
    static final int END = -1;

    private static final int FORMAT = 1;
    private static final int HEAD_BYTES = 16;

    /** @param headers each group's last in the frame */
    record End(SavedSettings settings, SortedMap<Integer, Header> headers) {
        /** It repeats the file's name, so that no file can pass for another. */
        Encoder write(Moment moment) {
            return settings.write(new Encoder().varint(FORMAT).string(moment.fileName()))
                    .list(headers.entrySet(), (each, out) -> each.getValue().write(out.varint(each.getKey())));
        }
    }

    private record Piece(long position, int length, int checksum) {}

    private final String name;
    private final DiskFile file;
    private final Map<Integer, List<Piece>> pieces = new HashMap<>();

    private MomentFile(String name, DiskFile file) {
        this.name = name;
        this.file = file;
    }

    static MomentFile open(Disk disk, Moment moment) throws IOException {
        var opened = new MomentFile(moment.fileName(), disk.open(moment.fileName()));
        try {
            opened.findPieces();
            var _ = opened.end();
            return opened;
        } catch (IOException | RuntimeException e) {
            opened.close();
            throw e;
        }
    }

    /** What precedes some contents in the file. */
    static byte[] headOf(int group, Encoder contents) {
        ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES)
                .putInt(group)
                .putInt(contents.size())
                .putInt(checksum(contents.buffer(), contents.size()));
        return head.putInt(checksum(head.array(), head.position())).array();
    }

    End end() {
        var in = new Decoder(read(piecesOf(END).getFirst()));
        if (in.varint() != FORMAT) {
            throw new ArchiveRefusal(name + " was written by a later release of Stillframe");
        }
        if (!in.string().equals(name)) {
            throw damaged("it was written under another name");
        }
        var end = new End(SavedSettings.read(in), new TreeMap<>());
        for (int left = in.count(); left > 0; left--) {
            end.headers().put(in.below(Topology.MOST_GROUPS), Header.read(in));
        }
        return end;
    }

    /** It holds one piece in memory at a time. */
    Iterator<SavedBlock> blocksOf(int group) {
        Iterator<Piece> left = piecesOf(group).iterator();
        return new Iterator<>() {
            private Decoder in = new Decoder(new byte[0]);

            @Override
            public boolean hasNext() {
                return in.remaining() > 0 || left.hasNext();
            }

            @Override
            public SavedBlock next() {
                in = in.remaining() > 0 ? in : new Decoder(read(left.next()));
                return SavedBlock.read(in);
            }
        };
    }

    /** Reads every piece, and throws if one is damaged. */
    void check() {
        pieces.values().forEach(some -> some.forEach(this::read));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private List<Piece> piecesOf(int group) {
        return pieces.getOrDefault(group, List.of());
    }

    private void findPieces() throws IOException {
        long size = file.size();
        byte[] bytes = new byte[HEAD_BYTES];
        for (long at = 0; !pieces.containsKey(END); ) {
            if (at + HEAD_BYTES > size) {
                throw damaged("it ends at byte " + size);
            }
            file.read(at, bytes, 0, HEAD_BYTES);
            ByteBuffer head = ByteBuffer.wrap(bytes);
            int group = head.getInt();
            var piece = new Piece(at + HEAD_BYTES, head.getInt(), head.getInt());
            if (checksum(bytes, head.position()) != head.getInt()) {
                throw damaged("a checksum fails at byte " + at);
            }
            pieces.computeIfAbsent(group, _ -> new ArrayList<>()).add(piece);
            at = piece.position() + piece.length();
            if (group == END && at != size) {
                throw damaged("it has " + size + " bytes, and should have " + at);
            }
        }
    }

    private byte[] read(Piece piece) {
        byte[] contents = new byte[piece.length()];
        try {
            file.read(piece.position(), contents, 0, contents.length);
        } catch (IOException e) {
            throw ArchiveRefusal.damaged(name, e);
        }
        if (checksum(contents, contents.length) != piece.checksum()) {
            throw damaged("a checksum fails at byte " + piece.position());
        }
        return contents;
    }

    private ArchiveRefusal damaged(String how) {
        return ArchiveRefusal.damaged(name, new MalformedException(how));
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
