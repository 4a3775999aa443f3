package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The components in the order of their declaration, with nothing between them. */
final class RecordKey extends KeyCodec {
    private final RecordAccess access;
    private static final Pattern NAMES = Pattern.compile("\\[([^\\[\\]]+)]\\[");

    private final List<String> names;
    private final KeyCodec[] components;
    private final KeyShape shape;
    private final boolean hasRivalOrder;

    RecordKey(RecordCodec value, List<KeyCodec> components) {
        super(value);
        this.access = value.access;
        this.shape = KeyGenerator.generate(value.type, components);
        this.names = value.fields().stream().map(Component::name).toList();
        this.components = components.toArray(new KeyCodec[0]);
        this.hasRivalOrder = components.stream().anyMatch(KeyCodec::hasRivalOrder);
    }

    @Override
    void encode(Object key, Encoder out) {
        shape.encode(key, out);
    }

    @Override
    public long word(@Nullable Object key) {
        return key != null && key.getClass() == value.type ? shape.word(key) : KeyWord.NONE;
    }

    @Override
    public void writePrefix(Object[] leading, Encoder out) {
        if (leading.length > components.length) {
            throw new BadValueException("a prefix has more components than its key, " + names);
        }
        for (int i = 0; i < leading.length; i++) {
            KeyShape.writeComponent(components[i], names.get(i), leading[i], out);
        }
    }

    @Override
    public Object read(Decoder in) {
        return shape.read(in);
    }

    @Override
    public long shardHash(@Nullable Object key) {
        return components.length == 1 ? components[0].shardHash(access.get(checked(key), 0)) : super.shardHash(key);
    }

    @Override
    public OptionalLong shardHashFixedBy(Object[] leading, String field) {
        int last = placeOf(field);
        if (last < 0 || last >= leading.length) {
            return OptionalLong.empty();
        }
        if (!field.isEmpty() || components.length == 1) {
            return OptionalLong.of(components[last].shardHash(leading[last]));
        }
        var whole = new Encoder();
        writePrefix(leading, whole);
        return OptionalLong.of(fnv1a(whole.toBytes()));
    }

    @Override
    boolean hasRivalOrder() {
        return hasRivalOrder;
    }

    @Override
    List<Object> leavesOf(@Nullable Object key) {
        List<Object> leaves = new ArrayList<>(components.length);
        for (int i = 0; i < components.length; i++) {
            leaves.addAll(components[i].leavesOf(access.get(checked(key), i)));
        }
        return leaves;
    }

    /** The same, of only the first components. */
    List<Object> leavesOfFirst(Object[] leading) {
        List<Object> leaves = new ArrayList<>();
        for (int i = 0; i < leading.length; i++) {
            leaves.addAll(components[i].leavesOf(leading[i]));
        }
        return leaves;
    }

    @Override
    List<KeyPart> partsOf(Object key) {
        return partsThrough("", key);
    }

    @Override
    List<KeyPart> partsThrough(String field, Object key) {
        List<KeyPart> parts = new ArrayList<>();
        for (int i = 0; i <= placeOf(field); i++) {
            parts.addAll(components[i].partsOf(components[i].checked(access.get(key, i))));
        }
        return parts;
    }

    private int placeOf(String field) {
        return field.isEmpty() ? components.length - 1 : names.indexOf(field);
    }

    @Override
    Object identity(@Nullable Object key) {
        return bytesAsText(key);
    }

    @Override
    public List<List<String>> constants() {
        return Arrays.stream(components)
                .flatMap(component -> component.constants().stream())
                .toList();
    }

    @Override
    public String layout() {
        return names + Arrays.stream(components).map(KeyCodec::layout).toList().toString();
    }

    /** The names of the fields of each record in a {@link #layout}. */
    static Stream<Set<String>> namesIn(String layout) {
        return NAMES.matcher(layout)
                .results()
                .map(found -> Set.copyOf(Arrays.asList(found.group(1).split(", "))));
    }

    @Override
    void compare(KeyCodec writer, String path, Comparison comparison) {
        if (!comparison.sameKind(value, writer.value, path)) {
            return;
        }
        RecordKey written = (RecordKey) writer;
        if (!names.equals(written.names)) {
            comparison.report(path, "the fields of a key cannot change, here from " + written.names + " to " + names);
            return;
        }
        for (int i = 0; i < components.length; i++) {
            components[i].compare(written.components[i], path + "." + names.get(i), comparison);
        }
    }
}
