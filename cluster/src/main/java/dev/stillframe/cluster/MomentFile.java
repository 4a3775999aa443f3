package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.ledger.Header;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every group's blocks from one {@link Moment} to the next. It gets its name once it is whole and synced, and never changes.
 *
 * <pre>
 * format (4 bytes) | pieces: group (4), length (4), blocks | -1, length, each group's last header | SHA-256 of all that and the name
 * </pre>
 */
final class MomentFile implements Closeable {
    private static final int FORMAT = 1;
    private static final int HEADERS = -1;

    private final Path draft;
    private final FileChannel channel;
    private final MessageDigest digest = Sha256.create();
    private final DataOutputStream out;
    private @Nullable IOException failure;

    MomentFile(Path draft) throws IOException {
        Files.deleteIfExists(draft);
        this.draft = draft;
        this.channel = FileChannel.open(
                draft, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE), PrivateFile.OWNER_ONLY);
        this.out = new DataOutputStream(
                new DigestOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)), digest));
        out.writeInt(FORMAT);
    }

    /** A write that fails makes {@link #finish} fail. */
    synchronized void add(int group, Encoder piece) {
        try {
            out.writeInt(group);
            out.writeInt(piece.size());
            out.write(piece.buffer(), 0, piece.size());
        } catch (IOException e) {
            failure = e;
        }
    }

    /** Returns the folder, which has yet to be synced. */
    synchronized Path finish(Map<Integer, Header> headers, Path file) throws IOException {
        add(
                HEADERS,
                new Encoder()
                        .list(headers.entrySet(), (each, to) -> each.getValue().write(to.varint(each.getKey()))));
        if (failure != null) {
            throw failure;
        }
        out.write(digest.digest(nameOf(file)));
        out.flush();
        channel.force(true);
        Path folder = DataFolder.createDurably(Objects.requireNonNull(file.getParent()));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        return folder;
    }

    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(draft);
    }

    /** Checks the whole file, and returns each group's header at its frame. */
    static Map<Integer, Header> check(Path file) {
        try (var in = open(file)) {
            MessageDigest sum = Sha256.create();
            for (long left = Files.size(file) - Sha256.BYTES; left > 0; left -= 1 << 16) {
                sum.update(in.readNBytes((int) Math.min(left, 1 << 16)));
            }
            if (!Arrays.equals(sum.digest(nameOf(file)), in.readAllBytes())) {
                throw new ClusterException(
                        file + " is damaged or cut short. Copy it again, or restore to a moment before it");
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot read " + file, e);
        }
        Map<Integer, Header> headers = new TreeMap<>();
        read(
                file,
                HEADERS,
                piece -> new Decoder(piece)
                        .list(each -> Map.entry(each.below(Topology.MOST_GROUPS), Header.read(each)))
                        .forEach(each -> headers.put(each.getKey(), each.getValue())));
        return headers;
    }

    /** Gives one group's pieces of a file that has been checked. */
    static void read(Path file, int group, Consumer<byte[]> pieces) {
        try (var in = open(file)) {
            if (in.readInt() != FORMAT) {
                throw new IOException("a newer release of Stillframe wrote it");
            }
            int owner;
            do {
                owner = in.readInt();
                int length = in.readInt();
                if (owner == group) {
                    pieces.accept(in.readNBytes(length));
                } else {
                    in.skipNBytes(length);
                }
            } while (owner != HEADERS);
        } catch (IOException | MalformedException e) {
            throw ClusterException.of("cannot use " + file, e);
        }
    }

    private static DataInputStream open(Path file) throws IOException {
        return new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    }

    private static byte[] nameOf(Path file) {
        return new Encoder().string(String.valueOf(file.getFileName())).toBytes();
    }
}
