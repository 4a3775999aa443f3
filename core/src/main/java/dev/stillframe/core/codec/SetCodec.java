package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.Spliterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A list of distinct keys, in the order of the set's iterator. Only outside the sandbox can that differ between JVMs, so
 * there a set with no order of its own is sorted.
 */
final class SetCodec extends Codec {
    final ListCodec members;
    private final KeyCodec key;
    private final boolean sandboxed;

    /** Null if members are equal only when their bytes are. */
    private final @Nullable ServiceCode ownEquals;

    SetCodec(ListCodec members, KeyCodec key, @Nullable ServiceCode code) {
        super(Set.class, "Set<" + members.item.kind + ">");
        this.members = members;
        this.key = key;
        this.sandboxed = code != null;
        ServiceCode maker = code != null ? code : UnmeteredCode.INSTANCE;
        this.ownEquals = Evolution.holdsRecord(members.item, maker::hasOwnEquals) ? maker : null;
    }

    /** Puts {@code items}, one for each member of the set and in its iterator's order, into the defined order. */
    List<?> arrange(Set<?> set, Collection<?> items) {
        if (items instanceof FrozenList frozen) {
            return frozen;
        }
        if (items instanceof FrozenSet frozen) {
            return frozen.members;
        }
        List<?> given = Arrays.asList(items.toArray());
        if (set.spliterator().hasCharacteristics(Spliterator.ORDERED)
                || (sandboxed ? !Version4.rulesApply() : set instanceof SequencedSet)) {
            return given;
        }
        byte[][] keys = set.stream().map(key::toBytes).toArray(byte[][]::new);
        return IntStream.range(0, keys.length)
                .boxed()
                .sorted((a, b) -> Arrays.compareUnsigned(keys[a], keys[b]))
                .map(given::get)
                .toList();
    }

    boolean hasOwnEquals() {
        return ownEquals != null;
    }

    FrozenSet freeze(FrozenList list) {
        return new FrozenSet(list, key, ownEquals);
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        if (value instanceof FrozenSet frozen
                && frozen.members.maker == members
                && (!walk.isolating || isShareable())) {
            members.visitBody(frozen.members, depth, walk);
            return frozen;
        }
        Set<?> set = (Set<?>) value;
        if (walk.isolating) {
            return freeze((FrozenList) members.visitBody(arrange(set, set), depth, walk));
        }
        members.visitBody(set, depth, walk);
        // What is written must be readable: no null, and no two members that only their identity tells apart.
        FrozenSet.check(new FrozenList(members, set.toArray()), key);
        return set;
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        members.encodeBody(arrange((Set<?>) value, (Set<?>) value), out);
    }

    @Override
    FrozenSet decodeBody(Decoder in, int length, int depth) {
        FrozenList list = members.decodeBody(in, length, depth);
        try {
            FrozenSet set = freeze(list);
            if (hasOwnEquals()) {
                EqualMembers.meet(set, members.item, in.skip(0));
            }
            return set;
        } catch (BadValueException e) {
            throw new MalformedException(e.getMessage());
        }
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        members.printBody(arrange((Set<?>) value, (Set<?>) value), out);
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        return freezeParsed(members.parseBody(in, depth));
    }

    /** A node refuses an argument with equal members. Outside the sandbox it is a result, of which the first stays, as in the Java client. */
    FrozenSet freezeParsed(FrozenList list) {
        FrozenSet all = freeze(list);
        if (sandboxed) {
            return all.requireUnequalMembers();
        }
        return all.hasEqualMembers() ? freeze(new FrozenList(members, new LinkedHashSet<>(list).toArray())) : all;
    }

    @Override
    FrozenSet absent() {
        return freeze(members.empty);
    }

    @Override
    List<Codec> parts() {
        return List.of(members);
    }

    @Override
    void compare(Codec writer, String path, Comparison comparison) {
        SetCodec other = (SetCodec) writer;
        // A new field would be null in old members, and a lost one could make two of them equal.
        if (key instanceof RecordKey) {
            key.compare(other.key, path + "[]", comparison);
        } else {
            members.compare(other.members, path, comparison);
        }
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "array");
        out.writeBooleanField("uniqueItems", true);
        out.writeFieldName("items");
        members.item.writeSchema(out, named);
    }
}
