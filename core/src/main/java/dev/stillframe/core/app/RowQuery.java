package dev.stillframe.core.app;

import static dev.stillframe.core.codec.JsonMembers.require;

import dev.stillframe.api.Context;
import dev.stillframe.api.Index;
import dev.stillframe.api.IndexPage;
import dev.stillframe.api.IndexRange;
import dev.stillframe.api.ReadMethod;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.core.codec.Document;
import dev.stillframe.core.codec.JsonMembers;
import dev.stillframe.core.codec.JsonParts;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.KeyPrefix;
import dev.stillframe.core.codec.KeyRanges;
import dev.stillframe.core.sandbox.Meter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An admin's question for some rows of a table, in the order of its key or of an index's. One read answers it, so at one frame. */
public final class RowQuery implements Document {
    public static final int DEFAULT_LIMIT = 100;

    /** Each row of an index takes one of a request's calls. */
    public static final int MOST_ROWS = 5_000;

    /** A page of a table ends with the row that passes this, and one of an index is refused. */
    static final int PAGE_BYTES = 4 << 20;

    private static final List<String> MEMBERS =
            List.of("key", "prefix", "start", "end", "index", "shard", "backward", "limit", "after");

    final TableType table;
    final @Nullable KeyPrefix prefix;
    final @Nullable KeyPrefix start;
    final @Nullable KeyPrefix end;
    final @Nullable Integer shard;
    final boolean backward;
    final int limit;
    final @Nullable String after;

    private final byte[] json;
    private final @Nullable IndexType index;

    /** This runs records' constructors. */
    RowQuery(TableType table, byte[] json) {
        var given = new JsonMembers(json, MEMBERS);
        this.table = table;
        this.json = json;
        this.index = indexNamed(given.text("index"), table);
        KeyCodec keys = index == null ? table.key() : index.key();
        require(
                !given.has("key") || Stream.of("prefix", "start", "end").noneMatch(given::has),
                "give a key or a range, and not both");
        var _ = given.read("key", text -> KeyPrefix.wholeOf(keys, text));
        this.prefix = given.read(given.has("key") ? "key" : "prefix", text -> KeyPrefix.of(keys, text));
        this.start = given.read("start", text -> boundOf(keys, text));
        this.end = given.read("end", text -> boundOf(keys, text));
        String advice = KeyRanges.whyUnfit(keys, start, end);
        require(advice == null, "this range would miss rows. " + advice);
        this.shard = shardIn(given, table);
        this.backward = given.flag("backward");
        this.limit = given.count("limit", MOST_ROWS, DEFAULT_LIMIT);
        this.after = given.text("after");
        require(index == null || shard == null, "an index is scanned in all shards, so name none");
        require(
                index == null || !index.isLocal() || !table.service().isSharded() || table.owner() != null,
                "each shard has an index of this name for itself, so ask for the table's rows");
        require(
                index == null || prefix == null || (start == null && end == null),
                "an index takes a prefix, or a start and an end, and not both");
    }

    private KeyPrefix boundOf(KeyCodec keys, byte[] text) {
        var _ = index == null ? null : KeyPrefix.wholeOf(keys, text);
        return KeyPrefix.of(keys, text);
    }

    private static @Nullable IndexType indexNamed(@Nullable String name, TableType table) {
        List<String> names = table.indexes().stream().map(IndexType::name).toList();
        require(name == null || names.contains(name), table + " has no such index, but only " + names);
        return name == null ? null : table.indexes().get(names.indexOf(name));
    }

    /** The number of the shard that it names, if it names one. */
    static @Nullable Integer shardIn(JsonMembers given, TableType table) {
        String name = given.text("shard");
        ServiceType service = table.service();
        if (name == null || (!service.isSharded() && name.equals(service.name()))) {
            return null;
        }
        require(
                service.isSharded() && name.matches(Pattern.quote(service.name()) + "-(0|[1-9]\\d{0,5})"),
                "the shard must be one of " + service + ", such as " + nameOf(service, 0));
        return Integer.valueOf(name.substring(service.name().length() + 1));
    }

    static int requireShard(int shard, ServiceType service, Context cx) {
        if (shard >= ((RowScan.Scanner) cx).shardCount()) {
            throw new Rejected("no_such_shard", "there is no shard " + nameOf(service, shard));
        }
        return shard;
    }

    static String nameOf(ServiceType service, int shard) {
        return service.isSharded() ? service.name() + "-" + shard : service.name();
    }

    @Override
    public byte[] json() {
        return json;
    }

    /** That of all its rows' shard key, if they must have the same. */
    OptionalLong shardHash() {
        RowOwner owner = table.owner();
        if (owner == null || prefix == null || index != null) {
            return OptionalLong.empty();
        }
        return prefix.whole() != null
                ? OptionalLong.of(owner.hashOf(prefix.whole()))
                : table.key().shardHashFixedBy(prefix.leading(), owner.field());
    }

    Document answer(Context cx, ReadMethod<byte[], Document> part) {
        return index == null ? new RowScan(this, cx, part).page() : pageOf(index, cx);
    }

    private Document pageOf(IndexType scanned, Context cx) {
        IndexRange<Object, Object> range = rangeOf(scanned);
        IndexPage<Object, Object> page = cx.scan((backward ? range.backward() : range).after(after), limit);
        Meter.current().proceed();
        RowOwner owner = table.owner();
        int shards = ((RowScan.Scanner) cx).shardCount();
        List<byte[]> rows = new ArrayList<>();
        long bytes = 0;
        for (Row<Object, Object> row : page.rows()) {
            if (bytes > PAGE_BYTES) {
                throw new Rejected("page_too_large", "these rows are large: ask for " + rows.size() + " or fewer");
            }
            int holder = owner != null ? owner.shardOf(row.key(), shards) : table.isKeptByEachShard() ? -1 : 0;
            rows.add(jsonOf(table, holder, row));
            bytes += rows.getLast().length;
        }
        return pageOf(rows, page.next());
    }

    @SuppressWarnings("unchecked")
    private IndexRange<Object, Object> rangeOf(IndexType scanned) {
        var declared = (Index<Object, Object, Object>) scanned.declared;
        if (prefix == null) {
            return declared.between(start == null ? null : start.whole(), end == null ? null : end.whole());
        }
        return prefix.whole() != null ? declared.at(prefix.whole()) : declared.withPrefix(prefix.leading());
    }

    /** As an export writes it. {@code shard} is negative if it is unknown. */
    static byte[] jsonOf(TableType table, int shard, Row<?, ?> row) {
        Map<String, byte[]> members = new LinkedHashMap<>();
        if (shard >= 0) {
            members.put("shard", JsonParts.quoted(nameOf(table.service(), shard)));
        }
        members.put("key", table.key().asValue().toJson(row.key()));
        members.put("value", table.value().toJson(row.value()));
        byte[] json = JsonParts.objectOf(members);
        Meter.charge(json.length / 2, json.length);
        return json;
    }

    static Document pageOf(List<byte[]> rows, @Nullable String next) {
        Map<String, byte[]> members = new LinkedHashMap<>();
        members.put("rows", JsonParts.arrayOf(rows));
        members.put("next", next == null ? "null".getBytes(StandardCharsets.UTF_8) : JsonParts.quoted(next));
        return new Document.Text(JsonParts.objectOf(members));
    }
}
