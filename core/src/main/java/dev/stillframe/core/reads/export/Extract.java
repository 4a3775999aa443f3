package dev.stillframe.core.reads.export;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out one {@link Exported}, on a worker. It runs records' constructors, so it is metered. */
final class Extract {
    private static final int PAGE_ROWS = 10_000;
    private static final int PAGE_BYTES = 512 << 10;
    static final int CHANGES_BYTES = 128 << 10;

    /** JSON can be any number of times longer than its row, and other messages wait behind it on a link. */
    private static final int PAGE_JSON_BYTES = 1 << 20;

    private static final int PIECE_BYTES = 256 << 10;
    private static final int MOST_SHOWN_BYTES = 16 << 10;
    private static final byte[] BEFORE_VALUE = utf8(",\"value\":");
    private static final byte[] BEFORE_DELETED = utf8(",\"deleted\":");
    private static final byte[] DELETED = utf8("true");

    private final AskExport ask;
    private final List<Shard> shards;
    private final long generation;
    private final TableType table;
    private final int group;
    private final Limits limits;
    private final List<Exported.Line> lines = new ArrayList<>();
    private final long roomBytes;
    private long bytes;
    private long heapBytes;

    /** @param roomBytes what its lines may take of the heap */
    Extract(AskExport ask, Catalog code, TableType table, int group, Limits limits, long roomBytes) {
        this.roomBytes = roomBytes;
        this.ask = ask;
        this.shards = Objects.requireNonNull(code.service(ask.service()));
        this.generation = code.homes().generationOf(ask.service());
        this.table = table;
        this.group = group;
        this.limits = limits;
    }

    static @Nullable TableType tableOf(Catalog code, String service, String name) {
        List<Shard> shards = code.service(service);
        return shards == null
                ? null
                : shards.getFirst().service().declaredTables().stream()
                        .filter(table -> table.name().equals(name))
                        .findAny()
                        .orElse(null);
    }

    /** It means nothing for a page that is not this group's. */
    byte[] firstKeyOf(ScanPart page) {
        return new Encoder()
                .i64(shards.get(page.shard() % shards.size()).prefixOf(table))
                .raw(page.from())
                .toBytes();
    }

    /** The code must be that state's. */
    Exported rows(LentScanParts.Settled state, ScanPart page) {
        if (page.shard() >= shards.size() || shards.get(page.shard()).group() != group) {
            return Exported.of(ask.id(), Exported.Outcome.ELSEWHERE);
        }
        if (page.generation() >= 0 && page.generation() != generation) {
            return Exported.of(ask.id(), Exported.Outcome.RESHARDED);
        }
        Shard shard = shards.get(page.shard());
        byte[] prefix = new Encoder().i64(shard.prefixOf(table)).toBytes();
        List<Entry> rows = state.rows().scan(firstKeyOf(page), state.end(), PAGE_ROWS, PAGE_BYTES, false);
        int taken = 0;
        for (; taken < rows.size() && bytes < PAGE_JSON_BYTES; taken++) {
            Entry row = rows.get(taken);
            String lacking =
                    add(0, shard.index(), Arrays.copyOfRange(row.key(), prefix.length, row.key().length), row.value());
            if (lacking != null && taken == 0) {
                return Exported.lacking(ask.id(), lacking);
            } else if (lacking != null) {
                break;
            }
        }
        ScanPart next =
                page.shard() + 1 < shards.size() ? new ScanPart(generation, page.shard() + 1, new byte[0]) : null;
        if (taken < rows.size() || taken == PAGE_ROWS || Range.bytesOf(rows) > PAGE_BYTES) {
            byte[] last = rows.get(taken - 1).key();
            next = new ScanPart(generation, page.shard(), Arrays.copyOfRange(last, prefix.length, last.length + 1));
        } else if (!Arrays.equals(state.end(), StateKeys.after(prefix))) {
            next = new ScanPart(
                    generation, page.shard(), Arrays.copyOfRange(state.end(), prefix.length, state.end().length));
        }
        List<Exported.Writer> groups = Stream.concat(shards.stream().map(Shard::group), state.borrowers().stream())
                .distinct()
                .map(each -> new Exported.Writer(each, Long.MIN_VALUE))
                .toList();
        return new Exported(
                ask.id(),
                Exported.Outcome.ALL,
                0,
                lines,
                next,
                new Exported.Custody(Long.MIN_VALUE, List.of(), groups, columns(), false),
                0);
    }

    private List<String> columns() {
        return Stream.concat(columnsOf("key", table.key().asValue()), columnsOf("value", table.value()))
                .toList();
    }

    private static Stream<String> columnsOf(String part, Codec type) {
        List<String> fields = type.fieldNames();
        return fields.isEmpty() ? Stream.of(part) : fields.stream().map(field -> part + "." + field);
    }

    /**
     * @param blocks as a {@link TableLog} keeps them, by stamp
     * @param upTo the stamp through which the blocks are all
     * @param more whether later ones are at hand
     */
    Exported changes(SortedMap<Long, byte[]> blocks, long upTo, boolean more, Exported.Custody custody) {
        for (Map.Entry<Long, byte[]> block : blocks.entrySet()) {
            long stamp = block.getKey();
            int earlier = lines.size();
            if (earlier > 0 && (bytes >= CHANGES_BYTES || ask.firstRow() > 0)) {
                return someBefore(stamp, lines, custody);
            }
            Decoder rows = new Decoder(block.getValue());
            for (int row = 0; rows.remaining() > 0; row++) {
                if (row < ask.firstRow()) {
                    skip(rows);
                    continue;
                }
                boolean mayCut = !lines.isEmpty();
                boolean full = mayCut && bytes >= PIECE_BYTES;
                String lacking =
                        full ? null : add(stamp, (int) rows.varint(), rows.bytes(), rows.bool() ? rows.bytes() : null);
                if (lacking != null && !mayCut && earlier == 0) {
                    return Exported.lacking(ask.id(), lacking);
                } else if (full || lacking != null) {
                    // Only the first block is given in pieces.
                    return someBefore(stamp, earlier > 0 ? lines.subList(0, earlier) : lines, custody);
                }
            }
        }
        Exported.Outcome outcome = more ? Exported.Outcome.SOME : Exported.Outcome.ALL;
        return new Exported(ask.id(), outcome, upTo, lines, null, custody, ask.firstRow());
    }

    private Exported someBefore(long stamp, List<Exported.Line> given, Exported.Custody custody) {
        return new Exported(ask.id(), Exported.Outcome.SOME, stamp - 1, given, null, custody, ask.firstRow());
    }

    private static void skip(Decoder rows) {
        rows.varint();
        rows.skip(rows.count());
        if (rows.bool()) {
            rows.skip(rows.count());
        }
    }

    /** Returns why the row cannot be given, or null once it is added. */
    private @Nullable String add(long stamp, int shardNumber, byte[] key, byte @Nullable [] value) {
        String shard = table.service().isSharded() ? Shard.nameOf(ask.service(), shardNumber) : ask.service();
        long mostBytes = Math.min(Exported.MOST_JSON_BYTES - bytes, roomBytes - heapBytes);
        byte[] keyJson =
                json(() -> table.key().asValue().toJsonWithin(table.key().read(new Decoder(key)), mostBytes));
        byte[] valueJson = keyJson == null
                ? null
                : value == null
                        ? DELETED
                        : json(() -> table.value().toJsonWithin(table.value().fromBytes(value), mostBytes));
        if (keyJson == null || valueJson == null) {
            return lacking(shard, keyJson);
        }
        byte[] head = utf8((stamp > 0 ? "{\"stamp\":\"" + stamp + "\"," : "{") + "\"shard\":\""
                + String.valueOf(JsonStringEncoder.getInstance().quoteAsString(shard)) + "\",\"key\":");
        byte[] name = value == null ? BEFORE_DELETED : BEFORE_VALUE;
        int length = head.length + keyJson.length + name.length + valueJson.length + 1;
        if (length > mostBytes || heapBytes + Exported.heapBytesOf(length) > roomBytes) {
            return lacking(shard, keyJson);
        }
        ByteBuffer line =
                ByteBuffer.allocate(length).put(head).put(keyJson).put(name).put(valueJson);
        lines.add(new Exported.Line(stamp, line.put((byte) '}').array()));
        bytes += length;
        heapBytes += Exported.heapBytesOf(length);
        return null;
    }

    private String lacking(String shard, byte @Nullable [] keyJson) {
        String key = keyJson == null || keyJson.length > MOST_SHOWN_BYTES
                ? ""
                : ", with the key " + new String(keyJson, StandardCharsets.UTF_8) + ",";
        return "a row of " + table + " in " + shard + key + " cannot be decoded, or "
                + (lines.isEmpty() ? "is" : "takes its block") + " over "
                + (roomBytes < Exported.MOST_JSON_BYTES
                        ? "the " + (roomBytes >> 20) + " MiB that a replica's heap has room for"
                        : (Exported.MOST_JSON_BYTES >> 20) + " MiB")
                + " as JSON";
    }

    /** Null if it is too long, or its constructor refuses it. */
    private byte @Nullable [] json(Supplier<byte @Nullable []> conversion) {
        try {
            return Arguments.convert(shards.getFirst(), limits, Code.SERVICE_ERROR, conversion);
        } catch (Refusal _) {
            return null;
        }
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
