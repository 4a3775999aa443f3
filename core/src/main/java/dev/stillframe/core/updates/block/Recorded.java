package dev.stillframe.core.updates.block;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.app.RowMethods;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What {@code stillframe log} shows of a block. It stays encoded until somebody asks.
 *
 * @param updates the {@link Block#updates}
 * @param deployment the row that names the code which ran them
 */
public record Recorded(long height, long stamp, byte[] digest, byte[] updates, byte @Nullable [] deployment) {
    private record Line(int index, Item.Update item, Effect effect) {}

    private record Target(String shard, String method) {}

    public boolean hasUpdates() {
        return updates.length > 0;
    }

    public long bytes() {
        return 128L + HeapBytes.of(updates.length);
    }

    /** The releases whose jars it stored. */
    public List<Release> installs() {
        List<Release> releases = new ArrayList<>();
        parse(item -> {
            if (item instanceof Item.Install install) {
                releases.add(install.release());
            }
        });
        return releases;
    }

    private List<Line> parse(Consumer<Item> other) {
        List<Line> lines = new ArrayList<>();
        for (Decoder in = new Decoder(updates); in.remaining() > 0; ) {
            Item item = Item.read(in);
            if (item instanceof Item.Update update) {
                lines.add(new Line(lines.size(), update, Effect.read(in)));
            } else {
                other.accept(item);
            }
        }
        return lines;
    }

    byte[] toJson(Catalog catalog, Limits limits) {
        List<Item> others = new ArrayList<>();
        List<Line> lines = parse(others::add);
        Values values = new Values(catalog, limits);
        return Json.object(out -> {
            out.writeNumberField("height", height);
            out.writeStringField("stamp", Long.toString(stamp));
            out.writeStringField("digest", HexFormat.of().formatHex(digest));
            writePlacement(others, out);
            for (boolean calls : new boolean[] {true, false}) {
                out.writeArrayFieldStart(calls ? "updates" : "messages");
                for (Line line : lines) {
                    if (line.item() instanceof Item.Call == calls) {
                        write(line, values, out);
                    }
                }
                out.writeEndArray();
            }
        });
    }

    /** If the block changed the group's word on where shards lie, shows that for every shard that has ever moved. */
    private static void writePlacement(List<Item> items, JsonGenerator out) throws IOException {
        for (Item item : items.reversed()) {
            if (item instanceof Item.Place place) {
                out.writeObjectFieldStart("placement");
                for (Map.Entry<String, Homes.Home> shard : place.homes().moved().entrySet()) {
                    out.writeStringField(
                            shard.getKey(), Topology.groupName(shard.getValue().group()));
                }
                out.writeEndObject();
                out.writeObjectFieldStart("resharded");
                for (Map.Entry<String, Homes.Count> service :
                        place.homes().resharded().entrySet()) {
                    out.writeNumberField(service.getKey(), service.getValue().shards());
                }
                out.writeEndObject();
                return;
            }
        }
    }

    private static void write(Line line, Values values, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeNumberField("index", line.index());
        Target target = switch (line.item()) {
            case Item.Call call -> writeCall(call, values, out);
            case Item.Delivery delivery -> writeMessage(delivery.message(), values, out);
        };
        switch (line.effect().result()) {
            case Failure failure -> {
                out.writeStringField("outcome", failure.label());
                out.writeStringField("error", failure.message());
            }
            case Result.Value value -> {
                out.writeStringField("outcome", "ok");
                values.write(
                        "result",
                        line.item() instanceof Item.Call
                                ? value.bytes()
                                : values.json(target, ServiceMethod::result, value.bytes()),
                        out);
            }
        }
        ReadFrame reads = line.item().inputs().reads();
        if (reads != null) {
            out.writeRaw(Json.text(reads::writeJson));
        }
        writeSent(line.effect().sent(), out);
        out.writeEndObject();
    }

    private static Target writeCall(Item.Call call, Values values, JsonGenerator out) throws IOException {
        if (call.method().endsWith(RowMethods.CHANGE)) {
            out.writeStringField("caller", call.caller());
        }
        if (call.identity() instanceof Identity.Key key) {
            out.writeStringField("key", key.key());
        }
        Target target = new Target(call.shard(), call.method());
        writeInvocation(target, call.argument(), values, out);
        return target;
    }

    private static Target writeMessage(Message message, Values values, JsonGenerator out) throws IOException {
        Letter letter = message.letter();
        out.writeStringField("from", message.channel().from());
        out.writeNumberField("sequence", message.sequence());
        Target target = new Target(message.channel().to(), letter.method());
        writeInvocation(target, letter.argument(), values, out);
        if (letter.reply() != null) {
            out.writeObjectFieldStart("reply");
            switch (letter.reply()) {
                case Result.Value value ->
                    values.write("value", values.json(target, ServiceMethod::reply, value.bytes()), out);
                case Failure failure -> {
                    out.writeStringField("code", failure.label());
                    out.writeStringField("message", failure.message());
                }
            }
            out.writeEndObject();
        }
        return target;
    }

    private static void writeInvocation(Target target, byte[] argument, Values values, JsonGenerator out)
            throws IOException {
        out.writeStringField("service", target.shard());
        out.writeStringField("method", target.method());
        values.write("argument", values.json(target, ServiceMethod::argument, argument), out);
    }

    private static void writeSent(List<Effect.Sent> sent, JsonGenerator out) throws IOException {
        if (sent.isEmpty()) {
            return;
        }
        out.writeArrayFieldStart("sent");
        for (Effect.Sent message : sent) {
            out.writeStartObject();
            out.writeStringField("to", message.channel().to());
            out.writeNumberField("sequence", message.sequence());
            out.writeStringField("method", message.method());
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    /** Shows one block's values as JSON, which can be any number of times longer than they are. So they share a bound. */
    private static final class Values {
        private static final long BLOCK_BYTES = 8 << 20;

        /** A value of this length is shown even when the block's room is used up. */
        private static final long SHORT_BYTES = 1 << 10;

        private final Catalog catalog;
        private final Limits limits;
        private long leftBytes = BLOCK_BYTES;

        Values(Catalog catalog, Limits limits) {
            this.catalog = catalog;
            this.limits = limits;
        }

        /** Null if it is too long. One whose method is missing, or that cannot be decoded, shows as JSON's null. */
        byte @Nullable [] json(Target target, Function<ServiceMethod, Codec> part, byte[] bytes) {
            try {
                Shard found = catalog.shard(target.shard());
                return Arguments.convert(found, limits, Code.SERVICE_ERROR, () -> {
                    Codec codec =
                            part.apply(Objects.requireNonNull(found.service().method(target.method())));
                    return codec.toJsonWithin(codec.fromBytes(bytes), mostBytes());
                });
            } catch (Refusal e) {
                return Json.value(JsonGenerator::writeNull);
            }
        }

        void write(String field, byte @Nullable [] json, JsonGenerator out) throws IOException {
            if (json == null || json.length > mostBytes()) {
                // Otherwise every later value could be expanded as far, and for nothing.
                leftBytes = 0;
                out.writeNullField(field);
                out.writeBooleanField(field + "_omitted", true);
                return;
            }
            leftBytes -= json.length;
            out.writeFieldName(field);
            out.writeRawValue(new String(json, StandardCharsets.UTF_8));
        }

        private long mostBytes() {
            return Math.max(SHORT_BYTES, leftBytes);
        }
    }
}
