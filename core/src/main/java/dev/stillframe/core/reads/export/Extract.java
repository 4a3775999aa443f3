package dev.stillframe.core.reads.export;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Works out one {@link Exported}, on a worker. It runs records' constructors, so it is metered. */
final class Extract {
    private static final int PAGE_ROWS = 10_000;
    private static final int PAGE_BYTES = 512 << 10;
    static final int CHANGES_BYTES = 128 << 10;

    /** A block is never split, and JSON can be any number of times longer than its row. A block past this is refused. */
    private static final long MOST_BYTES = 16 << 20;

    private final AskExport ask;
    private final List<Shard> shards;
    private final long generation;
    private final TableType table;
    private final int group;
    private final Limits limits;
    private final List<Exported.Line> lines = new ArrayList<>();
    private long bytes;

    Extract(AskExport ask, Catalog code, TableType table, int group, Limits limits) {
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
                : shards.getFirst().service().tables().stream()
                        .filter(table -> table.name().equals(name))
                        .findAny()
                        .orElse(null);
    }

    /** The code must be that state's. */
    Exported rows(Snapshot state, Page page) {
        if (page.shard() >= shards.size() || shards.get(page.shard()).group() != group) {
            return Exported.of(ask.id(), Exported.Outcome.ELSEWHERE);
        }
        if (page.generation() >= 0 && page.generation() != generation) {
            return Exported.of(ask.id(), Exported.Outcome.RESHARDED);
        }
        Shard shard = shards.get(page.shard());
        byte[] prefix = new Encoder().i64(shard.prefixOf(table)).toBytes();
        byte[] from = new Encoder().raw(prefix).raw(page.from()).toBytes();
        List<Entry> rows = state.scan(from, StateKeys.after(prefix), PAGE_ROWS, PAGE_BYTES, false);
        int taken = 0;
        for (; taken < rows.size() && bytes < MOST_BYTES / 8; taken++) {
            Entry row = rows.get(taken);
            String lacking =
                    add(0, shard.index(), Arrays.copyOfRange(row.key(), prefix.length, row.key().length), row.value());
            if (lacking != null) {
                return Exported.lacking(ask.id(), lacking);
            }
        }
        Page next = page.shard() + 1 < shards.size() ? new Page(generation, page.shard() + 1, new byte[0]) : null;
        if (taken < rows.size() || taken == PAGE_ROWS || Range.bytesOf(rows) > PAGE_BYTES) {
            byte[] last = rows.get(taken - 1).key();
            next = new Page(generation, page.shard(), Arrays.copyOfRange(last, prefix.length, last.length + 1));
        }
        List<Integer> groups = shards.stream().map(Shard::group).distinct().toList();
        return new Exported(
                ask.id(),
                Exported.Outcome.ALL,
                0,
                lines,
                next,
                new Exported.Custody(Long.MIN_VALUE, List.of(), groups));
    }

    /**
     * @param blocks as a {@link TableLog} keeps them, by stamp
     * @param upTo the stamp through which the blocks are all
     * @param more whether later ones are at hand
     */
    Exported changes(SortedMap<Long, byte[]> blocks, long upTo, boolean more, Exported.Custody custody) {
        for (Map.Entry<Long, byte[]> block : blocks.entrySet()) {
            if (bytes >= CHANGES_BYTES) {
                return new Exported(ask.id(), Exported.Outcome.SOME, block.getKey() - 1, lines, null, custody);
            }
            for (Decoder rows = new Decoder(block.getValue()); rows.remaining() > 0; ) {
                String lacking =
                        add(block.getKey(), (int) rows.varint(), rows.bytes(), rows.bool() ? rows.bytes() : null);
                if (lacking != null) {
                    return Exported.lacking(ask.id(), lacking);
                }
            }
        }
        return new Exported(ask.id(), more ? Exported.Outcome.SOME : Exported.Outcome.ALL, upTo, lines, null, custody);
    }

    /** Returns why the row cannot be given, or null once it is added. */
    private @Nullable String add(long stamp, int shardNumber, byte[] key, byte @Nullable [] value) {
        if (bytes >= MOST_BYTES) {
            return "one block changed more of " + table + " than fits in " + (MOST_BYTES >> 20) + " MiB of JSON";
        }
        String shard = table.service().isSharded() ? Shard.nameOf(ask.service(), shardNumber) : ask.service();
        String keyJson =
                json(() -> table.key().asValue().toJsonWithin(table.key().read(new Decoder(key)), MOST_BYTES));
        String valueJson = value == null
                ? null
                : json(() -> table.value().toJsonWithin(table.value().fromBytes(value), MOST_BYTES));
        if (keyJson == null || (value != null && valueJson == null)) {
            return "a row of " + table + " in " + shard
                    + (keyJson == null ? "" : ", with the key " + keyJson + ",") + " cannot be decoded, or is over "
                    + (MOST_BYTES >> 20) + " MiB as JSON";
        }
        byte[] line = Json.object(out -> {
            if (stamp > 0) {
                out.writeStringField("stamp", Long.toString(stamp));
            }
            out.writeStringField("shard", shard);
            out.writeFieldName("key");
            out.writeRawValue(keyJson);
            if (valueJson != null) {
                out.writeFieldName("value");
                out.writeRawValue(valueJson);
            } else {
                out.writeBooleanField("deleted", true);
            }
        });
        bytes += line.length;
        lines.add(new Exported.Line(stamp, new String(line, StandardCharsets.UTF_8)));
        return null;
    }

    /** Null if it is too long, or its constructor refuses it. */
    private @Nullable String json(Supplier<byte @Nullable []> conversion) {
        try {
            byte[] json = Arguments.convert(shards.getFirst(), limits, Code.SERVICE_ERROR, conversion);
            return json == null ? null : new String(json, StandardCharsets.UTF_8);
        } catch (Refusal _) {
            return null;
        }
    }
}
