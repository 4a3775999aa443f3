package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/** Keys, values and trees for tests. */
public final class RandomRows {
    static final byte[] LOWEST = {};
    static final byte[] HIGHEST = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};

    private static final byte[] AWKWARD_BYTES = {0, 1, 127, -128, -1};

    private RandomRows() {}

    static byte[] key(long table, long id) {
        return new Encoder().i64(table).i64(id).toBytes();
    }

    /** Keys that often repeat, share long prefixes, end in zeros, or are prefixes of each other. */
    static byte[] key(RandomGenerator random) {
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> {
                byte[] key = new byte[random.nextInt(8)];
                for (int i = 0; i < key.length; i++) {
                    key[i] = AWKWARD_BYTES[random.nextInt(AWKWARD_BYTES.length)];
                }
                yield key;
            }
            case 3 ->
                Arrays.copyOf(
                        key(7, random.nextInt(9)),
                        random.nextInt(4) == 0 ? Rows.MAX_KEY_BYTES - random.nextInt(9) : 16 + random.nextInt(9));
            default -> key(random.nextInt(3), random.nextInt(2_000));
        };
    }

    static byte[] value(RandomGenerator random) {
        return bytes(random, random.nextInt(10) == 0 ? random.nextInt(250, 400) : random.nextInt(60));
    }

    static byte[] bytes(RandomGenerator random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** A tree of so many puts, and of one more value with {@code blobBytes}. */
    public static Snapshot snapshot(RandomGenerator random, int puts, int blobBytes) {
        Draft draft = Snapshot.EMPTY.edit();
        for (int i = 0; i < puts; i++) {
            draft.put(key(random), value(random));
        }
        draft.put(key(random), bytes(random, blobBytes));
        return draft.commit();
    }

    static Snapshot throughChunks(Snapshot snapshot) {
        ChunkReader reader = new ChunkReader();
        for (int i = 0; i < Chunks.count(snapshot); i++) {
            Encoder chunk = new Encoder();
            Chunks.write(snapshot, i, chunk);
            try {
                reader.read(new Decoder(chunk.toBytes()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return reader.finish(snapshot.rootHash());
    }

    /** Rows in a form that compares by content. */
    static List<String> hex(List<Entry> rows) {
        return rows.stream()
                .map(row -> HexFormat.of().formatHex(row.key()) + "="
                        + HexFormat.of().formatHex(row.value()))
                .toList();
    }

    /** The bytes with one of them changed, a few dropped, or a few added. */
    public static byte[] mutate(byte[] bytes, RandomGenerator random) {
        int at = random.nextInt(bytes.length);
        Encoder out = new Encoder().raw(bytes, 0, at);
        int resume = switch (random.nextInt(3)) {
            case 0 -> {
                out.u8(bytes[at] ^ random.nextInt(1, 256));
                yield at + 1;
            }
            case 1 -> Math.min(bytes.length, at + random.nextInt(1, 9));
            default -> {
                out.raw(bytes(random, random.nextInt(1, 9)));
                yield at;
            }
        };
        return out.raw(bytes, resume, bytes.length - resume).toBytes();
    }
}
