package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An empty body, or the count and the items. An empty list is no level of nesting, as it may stand for a missing one. */
final class ListCodec extends Codec {
    private static final int BOXES_AT_ONCE = 1024;

    final Codec item;
    final FrozenList empty = new FrozenList(this, new Object[0]);

    ListCodec(Codec item) {
        super(List.class, "List<" + item.kind + ">");
        this.item = item;
        this.span = Math.min(NOT_PLAIN, item.span + 1);
    }

    /** Also takes the members of a set and the values of a map, in any kind of collection. */
    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        if (value instanceof FrozenList frozen && frozen.maker == this && (!walk.isolating || item.isShareable())) {
            FrozenList.Extent known = frozen.extent;
            if (known == null) {
                known = visitItems(frozen.items(), depth, Walk.measuring());
                frozen.extent = known;
            }
            walk.add(known.weight());
            walk.enter(depth + known.levels() - 1);
            return frozen;
        }
        walk.meet(value);
        Collection<?> collection = (Collection<?>) value;
        if (collection.size() > Walk.MAX_WEIGHT / Walk.LENGTH_BYTES) {
            throw BadValueException.tooLarge();
        }
        @Nullable Object[] items = collection.toArray(new Object[0]);
        FrozenList.Extent extent = visitItems(items, depth, walk);
        if (!walk.isolating) {
            return value;
        }
        countArray(items.length);
        // The collection may be a service's own class, which could have kept the array.
        FrozenList copy = new FrozenList(this, items.clone());
        if (walk.estimated) {
            copy.weightBound = (int) extent.weight();
        } else {
            copy.extent = extent;
        }
        return copy;
    }

    @Override
    long quickWeight(@Nullable Object value) {
        if (!(value instanceof FrozenList frozen && frozen.maker == this)) {
            return value == null ? Walk.LENGTH_BYTES : SATURATED;
        }
        FrozenList.Extent known = frozen.extent;
        if (known == null && frozen.weightBound > 0) {
            return (long) Walk.LENGTH_BYTES + frozen.weightBound;
        }
        return Walk.LENGTH_BYTES
                + (known != null
                        ? known.weight()
                        : Math.min(SATURATED, Walk.LENGTH_BYTES + frozen.size() * item.maxWeight));
    }

    /** Replaces each item by its copy, if the walk makes one. */
    private FrozenList.Extent visitItems(@Nullable Object[] items, int depth, Walk walk) {
        long weightBefore = walk.weight();
        int deepestBefore = walk.deepest;
        walk.deepest = depth;
        walk.add(Walk.LENGTH_BYTES);
        for (int i = weighNumbers(items, depth, walk); i < items.length; i++) {
            if (walk.takesAsItIs(item, items[i], depth + 1)) {
                continue;
            }
            try {
                Object visited = item.visit(items[i], walk.enter(depth), walk);
                if (walk.isolating) {
                    items[i] = visited;
                }
            } catch (BadValueException e) {
                throw e.inItem(i);
            }
        }
        FrozenList.Extent extent = new FrozenList.Extent(walk.weight() - weightBefore, walk.deepest - depth);
        walk.deepest = Math.max(walk.deepest, deepestBefore);
        return extent;
    }

    /** Weighs the whole numbers that a list starts with, all at once, and returns how many those are. */
    private int weighNumbers(@Nullable Object[] items, int depth, Walk walk) {
        int count = 0;
        if (item instanceof IntegerCodec) {
            while (count < items.length && items[count] != null && items[count].getClass() == item.type) {
                count++;
            }
        }
        if (count > 0) {
            try {
                walk.enter(depth);
                walk.add(count * item.maxWeight);
            } catch (BadValueException e) {
                throw e.inItem(0);
            }
        }
        return count;
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        List<?> list = (List<?>) value;
        if (!list.isEmpty()) {
            out.varint(list.size());
            for (Object each : list) {
                item.encode(each, out);
            }
        }
    }

    @Override
    FrozenList decodeBody(Decoder in, int length, int depth) {
        if (length == 0) {
            return empty;
        }
        int count = in.below(length);
        countArray(count);
        @Nullable Object[] items = new Object[count];
        if (item instanceof IntegerCodec numbers) {
            for (int done = 0; done < count; done += BOXES_AT_ONCE) {
                var _ = Walk.inside(depth);
                long boxes = numbers.decodeItems(in, items, done, Math.min(count, done + BOXES_AT_ONCE));
                HeapAccount.add(boxes * HeapAccount.BOX_BYTES);
            }
        } else {
            Part part = item.shortcuts().part();
            for (int i = 0; i < count; i++) {
                items[i] = part.decode(in, Walk.inside(depth));
            }
        }
        return new FrozenList(this, items);
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        if (value instanceof FrozenList frozen && frozen.numbers != null && out.integers(frozen.numbers)) {
            return;
        }
        Part part = item.shortcuts().part();
        @Nullable Object[] items = value instanceof FrozenList frozen ? frozen.items() : ((List<?>) value).toArray();

        out.write('[');
        for (int i = 0; i < items.length; i++) {
            if (i > 0) {
                out.write(',');
            }
            if (items[i] instanceof Integer number) {
                out.number(number);
            } else {
                part.print(items[i], out);
            }
        }
        out.write(']');
    }

    @Override
    FrozenList parseBody(JsonInput in, int depth) throws IOException {
        in.expect(JsonToken.START_ARRAY, "an array");
        List<@Nullable Object> items = new ArrayList<>();
        try {
            while (in.nextItem()) {
                items.add(item.parse(in, Walk.inside(depth)));
            }
        } catch (BadValueException e) {
            throw e.inItem(items.size());
        }
        countArray(items.size());
        return new FrozenList(this, items.toArray());
    }

    private static void countArray(long items) {
        HeapAccount.add(HeapBytes.of(items * HeapAccount.REFERENCE_BYTES));
    }

    @Override
    Object absent() {
        return empty;
    }

    @Override
    List<Codec> parts() {
        return List.of(item);
    }

    @Override
    void compare(Codec writer, String path, Comparison comparison) {
        comparison.check(item, ((ListCodec) writer).item, path + "[]");
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "array");
        named.writeMember("items", item, out);
    }
}
