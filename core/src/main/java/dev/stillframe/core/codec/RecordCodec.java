package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields in the order of their tags, so that the order of the declaration does not matter. */
final class RecordCodec extends Codec {
    /** A name for the type with its arguments, fit for a schema. */
    final String title;

    final RecordAccess access;

    /** Whether JSON may name the record. A client cannot tell if a method declares it or its sealed interface. */
    private final boolean variant;

    final boolean hasOwnConstructor;

    /** If so, each recipient gets a copy. The JDK would skip that code, and its steps, for a record that two of them share. */
    final boolean hasOwnEquals;

    // Set by define, because a field's type may contain this record.
    private Component[] fields = {};
    private Component[] byTag = {};
    private Component[] references = {};
    private final Map<String, Component> byName = new HashMap<>();
    private byte[][] jsonNames = {};
    private int fixedWeight;
    private int plainDepth = NOT_PLAIN;

    private @Nullable RecordShape shape;

    RecordCodec(Class<?> declared, String title, boolean hasOwnConstructor, boolean hasOwnEquals) {
        super(declared, "record");
        this.title = title;
        this.hasOwnConstructor = hasOwnConstructor;
        this.hasOwnEquals = hasOwnEquals;
        if (hasOwnEquals) {
            needs(Copying.SINCE_VERSION_5);
        }
        this.access = AccessGenerator.generate(declared);
        this.variant = Arrays.stream(declared.getInterfaces()).anyMatch(Class::isSealed);
    }

    /** @param generic whether a field could hold something other than its type says, after an unchecked cast */
    void define(List<Component> declared, boolean generic) {
        List<Component> referenceFields = new ArrayList<>();
        int deepest = generic ? NOT_PLAIN : 0;
        for (Component field : declared) {
            byName.put(field.name(), field);
            deepest = Math.max(deepest, field.codec().plainDepth());
            fixedWeight += Component.TAG_BYTES;
            if (field.codec().isPrimitive()) {
                fixedWeight += 1 + Long.BYTES;
            } else {
                referenceFields.add(field);
            }
        }
        fields = declared.toArray(new Component[0]);
        references = referenceFields.toArray(new Component[0]);
        jsonNames = PlainJson.namesOf(declared);
        byTag = fields.clone();
        Arrays.sort(byTag, Comparator.comparingInt(Component::tag));
        plainDepth = Math.min(deepest + 1, NOT_PLAIN);
        if (plainDepth < NOT_PLAIN) {
            long held = referenceFields.stream()
                    .mapToLong(field -> field.codec().maxWeight)
                    .sum();
            maxWeight = Math.min(SATURATED, Walk.LENGTH_BYTES + fixedWeight + held);
        }
        span = generic
                ? NOT_PLAIN
                : Math.min(
                        NOT_PLAIN,
                        1
                                + declared.stream()
                                        .mapToInt(field -> field.codec().span)
                                        .sum());
        shape = ShapeGenerator.generate(this, Walk.LENGTH_BYTES + fixedWeight);
    }

    /** Whether a {@code type} in its JSON is its name. */
    boolean isNamedInJson() {
        return variant && !byName.containsKey(SealedCodec.DISCRIMINATOR);
    }

    boolean isDefined() {
        return shape != null;
    }

    @Override
    long quickWeight(@Nullable Object value) {
        return shape().quickWeight(value);
    }

    /** A record that contains itself has no shape yet when it is asked. */
    @Override
    Part asPart() {
        return shape == null ? this : shape;
    }

    @Override
    public @Nullable Object field(Object value, String name) {
        Component field = byName.get(name);
        return field == null || !type.isInstance(value) ? null : access.get(value, field.index());
    }

    @Override
    public List<String> fieldNames() {
        return fields().stream().map(Component::name).toList();
    }

    RecordShape shape() {
        return Objects.requireNonNull(shape);
    }

    List<Component> byTag() {
        return List.of(byTag);
    }

    /** Null if it has no field with this tag. */
    @Nullable
    Codec codecAt(int tag) {
        Component field = fieldAt(tag);
        return field == null ? null : field.codec();
    }

    @Nullable
    Component fieldAt(int tag) {
        for (Component field : byTag) {
            if (field.tag() == tag) {
                return field;
            }
        }
        return null;
    }

    List<Component> fields() {
        return List.of(fields);
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        int inside = walk.enter(depth);
        walk.add(fixedWeight);
        @Nullable Object[] copy = null;
        for (Component field : references) {
            Object held = access.get(value, field.index());
            if (walk.takesAsItIs(field.codec(), held, inside)) {
                continue;
            }
            Object visited;
            try {
                visited = field.codec().visit(held, inside, walk);
            } catch (BadValueException e) {
                throw e.inField(field.name());
            }
            if (visited != held) {
                copy = copy == null ? componentsOf(value) : copy;
                copy[field.index()] = visited;
            }
        }
        if (copy == null && walk.isolating && hasOwnEquals && !Version4.rulesApply()) {
            copy = componentsOf(value);
        }
        return copy == null ? value : copyOf(value, copy, inside);
    }

    /** Makes a record again from copies of its fields. Its constructor must leave those as they are, an array's bytes too. */
    private Object copyOf(Object original, @Nullable Object[] components, int inside) {
        Object copy = construct(components, inside);
        if (hasOwnConstructor && !Version4.rulesApply()) {
            for (Component field : fields) {
                Codec codec = field.codec();
                Object kept = access.get(copy, field.index());
                if ((kept != components[field.index()] || !codec.isShareable())
                        && !Arrays.equals(codec.toBytes(kept), codec.toBytes(access.get(original, field.index())))) {
                    throw BadValueException.changedBy(title).inField(field.name());
                }
            }
        }
        return copy;
    }

    /** The same record, with another value in one field. */
    Object with(Object value, Component field, @Nullable Object replacement, int inside) {
        @Nullable Object[] components = componentsOf(value);
        components[field.index()] = replacement;
        return construct(components, inside);
    }

    private @Nullable Object[] componentsOf(Object value) {
        @Nullable Object[] components = new Object[fields.length];
        for (int i = 0; i < components.length; i++) {
            components[i] = access.get(value, i);
        }
        return components;
    }

    private Object construct(@Nullable Object[] components, int inside) {
        Object value = access.make(components);
        if (plainDepth >= NOT_PLAIN) {
            for (Component field : references) {
                if (access.get(value, field.index()) != components[field.index()]) {
                    checkReplaced(value, field.index(), inside);
                }
            }
        }
        return value;
    }

    /** One record may be handed to many readers, so its constructor must not put something mutable into it. */
    void checkReplaced(Object value, int index, int inside) {
        Walk walk = Walk.measuring();
        fields[index].codec().visit(access.get(value, index), inside, walk);
        if (walk.mutable != null) {
            throw new BadValueException("the constructor of " + title + " stores a " + walk.mutableName()
                            + ", which can be changed: keep the collection as given, or use an unmodifiable one")
                    .inField(fields[index].name());
        }
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        shape().writeFields(value, out);
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        return shape().readFields(in, in.position() + length, Walk.inside(depth));
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        shape().print(value, out);
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        in.expect(JsonToken.START_OBJECT, "an object");
        int inside = Walk.inside(depth);
        @Nullable Object[] components = new Object[fields.length];
        boolean[] given = new boolean[fields.length + 1];
        for (String name = in.nextMember(); name != null; name = in.nextMember()) {
            Component field = byName.get(name);
            if (field == null && !(variant && name.equals(SealedCodec.DISCRIMINATOR))) {
                throw new BadValueException("unknown field " + BadValueException.quote(name) + ": " + title + " has "
                        + fields().stream().map(Component::name).toList());
            }
            int index = field == null ? fields.length : field.index();
            try {
                if (given[index]) {
                    throw new BadValueException("duplicate field");
                }
                given[index] = true;
                if (field != null) {
                    components[index] = field.codec().parse(in, inside);
                } else if (!in.string().equals(type.getSimpleName())) {
                    throw new BadValueException("expected " + type.getSimpleName());
                }
            } catch (BadValueException e) {
                throw e.inField(name);
            } catch (IOException e) {
                throw JsonInput.malformed(e).inField(name);
            }
        }
        Object value = complete(components, given, inside);
        in.keptKey.check(this, components, value);
        return value;
    }

    /** What {@link #parse} would give, or null unless the text is {@link PlainJson}. */
    @Nullable
    Object parsePlain(byte[] json, KeptKey keptKey) {
        @Nullable Object[] components = new Object[fields.length];
        boolean[] given = new boolean[fields.length];
        if (!PlainJson.read(json, fields, jsonNames, components, given)) {
            return null;
        }
        for (Component field : references) {
            Object held = components[field.index()];
            if (held != null) {
                var _ = field.codec().countParsed(held);
            }
        }
        Object value = complete(components, given, Walk.inside(0));
        if (hasOwnConstructor) {
            keptKey.check(this, components, value);
        }
        return countParsed(value);
    }

    private Object complete(@Nullable Object[] components, boolean[] given, int inside) {
        for (Component field : fields) {
            if (!given[field.index()]) {
                if (field.required()) {
                    throw new BadValueException("missing: a primitive field has no default").inField(field.name());
                }
                components[field.index()] = field.absent();
            }
        }
        try {
            return construct(components, inside);
        } catch (BadValueException e) {
            throw e;
        } catch (RuntimeException e) {
            String reason =
                    Objects.requireNonNullElse(e.getMessage(), e.getClass().getSimpleName());
            throw new BadValueException("not a valid " + title + ": " + reason);
        }
    }

    @Override
    boolean holdsNothing() {
        return fields.length == 0;
    }

    @Override
    int plainDepth() {
        return plainDepth;
    }

    @Override
    List<Codec> parts() {
        return fields().stream().map(Component::codec).toList();
    }

    @Override
    void compare(Codec writer, String path, Comparison comparison) {
        Map<String, Component> written = ((RecordCodec) writer).byName;
        List<String> added = new ArrayList<>();
        for (Component field : fields) {
            Component before = written.get(field.name());
            if (before == null) {
                added.add(field.name());
            } else {
                comparison.check(field.codec(), before.codec(), path + "." + field.name());
            }
        }
        if (!added.isEmpty()) {
            comparison.note(new Comparison.Change(
                    path,
                    this,
                    (RecordCodec) writer,
                    added.stream().map(byName::get).toList()));
        }
        List<String> removed = written.keySet().stream()
                .filter(name -> !byName.containsKey(name))
                .sorted()
                .toList();
        if (!added.isEmpty() && !removed.isEmpty()) {
            comparison.reportRename(path, removed, added);
        }
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        named.refer(this, false, out);
    }
}
