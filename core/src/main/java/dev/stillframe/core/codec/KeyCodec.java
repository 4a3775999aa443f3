package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the keys of one type so that their unsigned bytes sort as the keys do, a record's component by component. No
 * key's bytes are a prefix of another's.
 */
public abstract class KeyCodec {
    private static final int MAX_DEPTH = 8;

    /** The codec of the same type as a value. */
    final Codec value;

    KeyCodec(Codec value) {
        this.value = value;
    }

    static KeyCodec of(Codec value, String path, int depth) throws UnsupportedTypeException {
        return switch (value) {
            case IntegerCodec integer -> new NumberKey.OfInteger(integer);
            case BooleanCodec bool -> new NumberKey.OfBoolean(bool);
            case EnumCodec constants -> new NumberKey.OfEnum(constants);
            case TupleCodec tuple when tuple.tuple.canBeKey -> new TupleKey(tuple);
            case StringCodec string -> new StringKey(string);
            case RecordCodec record
            when record.isDefined() && depth < MAX_DEPTH -> {
                List<KeyCodec> components = new ArrayList<>();
                for (Component field : record.fields()) {
                    String fieldPath = (path.isEmpty() ? record.title : path) + "." + field.name();
                    components.add(of(field.codec(), fieldPath, depth + 1));
                }
                yield new RecordKey(record, components);
            }
            default ->
                throw new UnsupportedTypeException(
                        value.type.getTypeName() + " as a key or a set's member",
                        path,
                        "use a whole number, boolean, char, String, enum, UUID, Instant or LocalDate, or records of"
                                + " these, nested " + MAX_DEPTH + " deep at most");
        };
    }

    /** Throws {@link BadValueException} if the key or any part of it is null. */
    public final void write(@Nullable Object key, Encoder out) {
        encode(checked(key), out);
    }

    /** The key's {@link KeyWord}. That is none for a key that is long or invalid, and for some types. It runs no service code. */
    public long word(@Nullable Object key) {
        return KeyWord.NONE;
    }

    public final byte[] toBytes(@Nullable Object key) {
        Encoder out = new Encoder(24);
        write(key, out);
        return out.toBytes();
    }

    /** Writes what the bytes of every record with these leading components start with. */
    public void writePrefix(Object[] leading, Encoder out) {
        throw new BadValueException("only a record has a prefix, and this key is a " + value.type.getSimpleName());
    }

    public abstract Object read(Decoder in);

    /** The codec of the same type as a value. */
    public final Codec asValue() {
        return value;
    }

    /** Why keys written by another version of the type would not be found, or sort or shard otherwise. */
    public final List<String> cannotRead(KeyCodec writer) {
        return comparisonWith(writer).reasons();
    }

    /** As {@link Codec#conflictsWith}. */
    public final List<String> conflictsWith(KeyCodec writer) {
        return comparisonWith(writer).conflicts();
    }

    private Comparison comparisonWith(KeyCodec writer) {
        Comparison comparison = new Comparison();
        compare(writer, value.type.getSimpleName(), comparison);
        return comparison;
    }

    /**
     * What picks the key's shard: a whole number itself, FNV-1a of a string's UTF-8, and FNV-1a of any other key's
     * bytes. A record with one component counts as that component.
     */
    public long shardHash(@Nullable Object key) {
        return fnv1a(toBytes(key));
    }

    /**
     * The {@link #shardHash} of one field in every record that has these leading components, or of the whole record if the
     * field's name is empty. It is empty if they leave that open.
     */
    public OptionalLong shardHashFixedBy(Object[] leading, String field) {
        return OptionalLong.empty();
    }

    /** Whether it holds a UUID or a text, which other systems sort otherwise. */
    boolean hasRivalOrder() {
        return value.type == UUID.class || value.type == String.class;
    }

    /** The values in a key that are no records, in their order. */
    List<Object> leavesOf(@Nullable Object key) {
        return List.of(checked(key));
    }

    /** What a key sorts by. */
    abstract List<KeyPart> partsOf(Object key);

    /** The same up to the end of one field, or of the whole key if the field's name is empty. */
    List<KeyPart> partsThrough(String field, Object key) {
        return partsOf(key);
    }

    /** Tells apart types whose keys' bytes mean different things. No upgrade that can read the keys changes it. */
    public String layout() {
        return value.type.getSimpleName();
    }

    /** The constants of each enum in the key. Its bytes hold their places. */
    public List<List<String>> constants() {
        return List.of();
    }

    abstract void encode(Object key, Encoder out);

    /** An object that is equal for equal keys, and whose {@code equals} and {@code hashCode} are not service code. */
    Object identity(@Nullable Object key) {
        return checked(key);
    }

    void compare(KeyCodec writer, String path, Comparison comparison) {
        if (value.type != writer.value.type) {
            comparison.sameKind(value, writer.value, path);
        }
    }

    /** A string, because a hash map stays quick with those even if a caller picks keys that collide. */
    final String bytesAsText(@Nullable Object key) {
        return new String(toBytes(key), StandardCharsets.ISO_8859_1);
    }

    final Object checked(@Nullable Object key) {
        if (key == null) {
            throw new BadValueException("a key cannot be null");
        }
        if (key.getClass() != value.type && !value.type.isInstance(key)) {
            throw BadValueException.notA(value.type, key);
        }
        return key;
    }

    static long fnv1a(byte[] bytes) {
        long hash = 0xCBF29CE484222325L;
        for (byte next : bytes) {
            hash = (hash ^ (next & 0xFF)) * 0x100000001B3L;
        }
        return hash;
    }
}
