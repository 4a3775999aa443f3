package dev.stillframe.core.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.base.wire.MalformedException;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the platform does with the values of one type.
 *
 * <p>In bytes, every value is its length plus one and then its <em>body</em>, or a single zero for null. So a reader can
 * skip a value that it knows nothing about.
 *
 * <p>Reading and isolating run records' constructors, which are service code. What they throw propagates.
 */
public abstract class Codec extends Part {
    /** What {@link #weigh} returns for a value too large to encode at all. */
    public static final long SATURATED = Integer.MAX_VALUE;

    /** The {@link #plainDepth} of a type whose values must be inspected before they are handed over. */
    static final int NOT_PLAIN = Walk.MAX_DEPTH + 1;

    /** The class of the values, boxed. */
    final Class<?> type;

    /** The type, less the names and contents of application classes. It is hashed into stored field tags. */
    final String kind;

    /**
     * How many records and lists the type spells out, if {@link #quickWeight} can vouch for its values, or else {@link
     * #NOT_PLAIN}. That bounds both how deep a value nests and how long weighing it takes.
     */
    int span = NOT_PLAIN;

    /** The most that a value weighs, if the type is plain and of bounded size, or else {@link #SATURATED}. */
    long maxWeight = SATURATED;

    private final boolean primitive;
    final int shallowBytes;

    /** Whether the body of a value becomes an array on the heap. */
    private final boolean keepsBody;

    private Copying copying = Copying.NEVER;
    private @Nullable Shortcuts shortcuts;
    private @Nullable FlatReader flatReader;
    private @Nullable Packing packing;
    private volatile @Nullable KeyCodec key;

    Codec(Class<?> declared, String kind) {
        this.type = MethodType.methodType(declared).wrap().returnType();
        this.kind = kind;
        this.primitive = declared.isPrimitive() && declared != void.class;
        this.shallowBytes = HeapAccount.shallowBytesOf(declared);
        this.keepsBody = List.of(String.class, byte[].class, BigInteger.class, BigDecimal.class)
                .contains(declared);
    }

    /** Appends the value in a form that marks its own end. */
    public final void write(@Nullable Object value, Encoder out) {
        check(value);
        encode(value, out);
    }

    /** {@link #write}, for a value that {@link #admit} has passed. */
    public final void writeAdmitted(@Nullable Object value, Encoder out) {
        encode(value, out);
    }

    public final byte[] toBytes(@Nullable Object value) {
        Encoder out = new Encoder();
        write(value, out);
        return out.toBytes();
    }

    /** Reads one value that {@link #write} appended. */
    public final @Nullable Object read(Decoder in) {
        return decode(in, 0);
    }

    public final @Nullable Object fromBytes(byte[] bytes, int offset, int length) {
        return shortcuts().fromBytes(bytes, offset, length);
    }

    public final @Nullable Object fromBytes(byte[] bytes) {
        return fromBytes(bytes, 0, bytes.length);
    }

    public final void writeJson(@Nullable Object value, JsonOutput out) {
        check(value);
        print(value, out);
    }

    /** {@link #writeJson}, for a value that {@link #admit} has passed. */
    public final void writeAdmittedJson(@Nullable Object value, JsonOutput out) {
        print(value, out);
    }

    public final byte[] toJson(@Nullable Object value) {
        return requireNonNull(toJsonWithin(value, Long.MAX_VALUE));
    }

    /** Null if the text is longer. A value's size says little about that, since its bytes leave out names and defaults. */
    public final byte @Nullable [] toJsonWithin(@Nullable Object value, long mostBytes) {
        return JsonOutput.within(mostBytes, out -> writeJson(value, out));
    }

    /** Throws {@link BadValueException} for any fault of the text, and for a constructor's runtime exception. */
    public final @Nullable Object fromJson(byte[] json) {
        return fromJson(json, KeptKey.NONE);
    }

    /** The same, for an argument whose shard key no constructor may alter. */
    public final @Nullable Object fromJson(byte[] json, KeptKey keptKey) {
        Object plain = this instanceof RecordCodec record ? record.parsePlain(json, keptKey) : null;
        return plain != null ? plain : JsonInput.read(json, this, keptKey);
    }

    /**
     * Returns a value that cannot be changed through the original, and behaves as if it had been written and read back.
     * That is the value itself if it is immutable already. Collections that were read or isolated before are not entered.
     */
    public final @Nullable Object isolate(@Nullable Object value) {
        if (isShareable() && plainDepth() < NOT_PLAIN && type.isInstance(value)) {
            return value;
        }
        return visit(value, 0, Walk.isolating());
    }

    /** Whether a value is plainly valid, immutable and within a size, so that {@link #admit} would do nothing. */
    public final boolean passesAsItIs(@Nullable Object value, long maxBytes) {
        return shortcuts().passesAsItIs(value, maxBytes);
    }

    /** For a codec that is whole. Threads that race here make equal ones. */
    public final Shortcuts shortcuts() {
        Shortcuts known = shortcuts;
        if (known == null) {
            known = new Shortcuts(type, span < NOT_PLAIN, maxWeight, asPart());
            shortcuts = known;
        }
        return known;
    }

    /** For a codec that is whole. It is generated at its first use, and threads that race here make ones that do the same. */
    public final FlatReader flatReader() {
        FlatReader known = flatReader;
        if (known == null) {
            known = new FlatReader(shortcuts(), new FlatBodies().of(this));
            flatReader = known;
        }
        return known;
    }

    /** As {@link #flatReader}. */
    public final Packing packing() {
        Packing known = packing;
        if (known == null) {
            known = new Packing(this, flatReader(), UnpackerGenerator.bodyOf(this));
            packing = known;
        }
        return known;
    }

    /** {@link #isolate}, in the same pass as a check of the size. A value that encodes to more is "too large". */
    public final @Nullable Object admit(@Nullable Object value, long maxBytes) {
        if (passesAsItIs(value, maxBytes)) {
            return value;
        }
        Walk walk = Walk.isolating();
        Object isolated = visit(value, 0, walk);
        if (walk.weight() > maxBytes && toBytes(isolated).length > maxBytes) {
            throw BadValueException.tooLarge();
        }
        return isolated;
    }

    /** A record's field, or null if the value is no record of this type. */
    public @Nullable Object field(Object value, String name) {
        return null;
    }

    /** What {@link #field} knows. */
    public List<String> fieldNames() {
        return List.of();
    }

    /** Tells apart types whose bytes mean different things. No upgrade that can read the values changes it. */
    public final String layout() {
        return kind;
    }

    /** Whether its values are made of nothing but records, numbers, text and the like. */
    public final boolean isPlain() {
        return plainDepth() < NOT_PLAIN;
    }

    /** The same type as a key, or null if it cannot be one. Threads that race here make equal ones. */
    public final @Nullable KeyCodec asKey() {
        if (key == null && isPlain()) {
            try {
                key = KeyCodec.of(this, "", 0);
            } catch (UnsupportedTypeException _) {
                return null;
            }
        }
        return key;
    }

    /** False if the type can hold a {@code byte[]}, a comparator or a record with its own {@code equals}, so that a value must be isolated again for each recipient. */
    public final boolean isShareable() {
        return copying == Copying.NEVER || (copying == Copying.SINCE_VERSION_5 && Version4.rulesApply());
    }

    /** The same under the rules of every version, for code that asks only once. */
    public final boolean isAlwaysShareable() {
        return copying == Copying.NEVER;
    }

    /** A cheap upper bound on the length of {@link #toBytes}, or {@link #SATURATED}. */
    public final long weigh(@Nullable Object value) {
        Walk walk = Walk.measuring();
        try {
            visit(value, 0, walk);
            return walk.weight();
        } catch (BadValueException e) {
            if (e.isTooLarge()) {
                return SATURATED;
            }
            throw e;
        }
    }

    /** Why bytes written by another version of the type would be unreadable or misread. Empty if they are fine. */
    public final List<String> cannotRead(Codec writer) {
        return Comparison.of(this, writer).reasons();
    }

    /** {@link #cannotRead}, less the constants and subtypes that this lacks, since no value may be using them. */
    public final List<String> conflictsWith(Codec writer) {
        return Comparison.of(this, writer).conflicts();
    }

    /** Writes the JSON Schema of the type's values other than null. Records are referred to, and put in {@code named}. */
    public final void writeSchema(JsonGenerator out, Schemas named) throws IOException {
        out.writeStartObject();
        describe(out, named);
        out.writeEndObject();
    }

    // Containers call the next four methods, which deal with null and lengths. "depth" counts the enclosing containers.

    /** Checks and weighs the value. Returns it, or a copy if the walk is isolating and the value could change. */
    @SuppressWarnings("ReferenceEquality")
    final @Nullable Object visit(@Nullable Object value, int depth, Walk walk) {
        walk.add(Walk.LENGTH_BYTES);
        if (type.isInstance(value)) {
            Object visited = visitBody(requireNonNull(value), depth, walk);
            if (visited != value) {
                countBuilt(visited instanceof byte[] copy ? copy.length : 0);
            }
            return visited;
        }
        if (value != null || primitive) {
            throw BadValueException.notA(type, value);
        }
        return null;
    }

    final void encode(@Nullable Object value, Encoder out) {
        out.u8(0);
        if (value == null) {
            return;
        }
        int start = out.size();
        encodeBody(value, out);
        int header = out.size() - start + 1;
        if (header < 0x80) {
            out.buffer()[start - 1] = (byte) header;
        } else {
            // The length needs more than its one byte, so the body moves up.
            int end = out.size();
            int more = out.varint(header).size() - end - 1;
            System.arraycopy(out.buffer(), start, out.buffer(), start + more, end - start);
            out.truncate(start - 1).varint(header).truncate(end + more);
        }
    }

    @Override
    final @Nullable Object decode(Decoder in, int depth) {
        int length = decodeLength(in);
        if (length < 0) {
            if (primitive) {
                throw new MalformedException("a " + kind + " cannot be null");
            }
            return null;
        }
        return decodePresent(in, length, depth);
    }

    /** {@link #decode}, once the length has been read. */
    final Object decodePresent(Decoder in, int length, int depth) {
        int end = in.position() + length;
        countBuilt(length);
        Object value = decodeBody(in, length, depth);
        requireEnd(in, end);
        return value;
    }

    final void requireEnd(Decoder in, int end) {
        if (in.position() != end) {
            throw new MalformedException("a " + kind + " does not end where its length says");
        }
    }

    /** The length of the body that follows, or -1 for null. */
    static int decodeLength(Decoder in) {
        int remaining = in.remaining();
        int first = remaining > 0 ? in.buffer()[in.position()] : -1;
        if (first >= 0 && first <= remaining) {
            in.skip(1);
            return first - 1;
        }
        int second = first < 0 && remaining > 1 ? in.buffer()[in.position() + 1] : -1;
        int header = second << 7 | (first & 0x7F);
        if (second >= 0 && header <= remaining) {
            in.skip(2);
            return header - 1;
        }
        return in.below(remaining + 1) - 1;
    }

    @Override
    final void print(@Nullable Object value, JsonOutput out) {
        if (value == null) {
            out.nothing();
        } else {
            printBody(value, out);
        }
    }

    /** Reads the value that starts at the current token, and stops on its last token. */
    @Nullable
    Object parse(JsonInput in, int depth) throws IOException {
        if (in.token() == JsonToken.VALUE_NULL && !primitive) {
            return null;
        }
        return countParsed(parseBody(in, depth));
    }

    final Object countParsed(Object value) {
        countBuilt(value instanceof String text ? text.length() : value instanceof byte[] bytes ? bytes.length : 0);
        return value;
    }

    private void countBuilt(int bodyBytes) {
        if (shallowBytes > 0) {
            HeapAccount.add(shallowBytes + (keepsBody ? HeapBytes.of(bodyBytes) : 0));
        }
    }

    abstract Object visitBody(Object value, int depth, Walk walk);

    abstract void encodeBody(Object value, Encoder out);

    abstract Object decodeBody(Decoder in, int length, int depth);

    abstract void printBody(Object value, JsonOutput out);

    abstract Object parseBody(JsonInput in, int depth) throws IOException;

    /** Writes the members of the type's schema. */
    abstract void describe(JsonGenerator out, Schemas named) throws IOException;

    /** Reports what this cannot read of a writer of the same {@link #kind}. */
    void compare(Codec writer, String path, Comparison comparison) {}

    /** The value of a field that stored data lacks: null, or else the value whose body is empty. */
    @Nullable
    Object absent() {
        return primitive ? decodeBody(new Decoder(new byte[0]), 0, 0) : null;
    }

    /** Whether a call may leave out its body, which then counts as {@code {}}. */
    boolean holdsNothing() {
        return false;
    }

    /** How deep values nest, if the class of a value is enough to show that it is valid and deeply immutable. */
    int plainDepth() {
        return NOT_PLAIN;
    }

    @Override
    long quickWeight(@Nullable Object value) {
        return maxWeight;
    }

    /** What a record's generated code should call for a field of this type. */
    Part asPart() {
        return this;
    }

    private void check(@Nullable Object value) {
        if (!passesAsItIs(value, Walk.MAX_WEIGHT)) {
            visit(value, 0, Walk.measuring());
        }
    }

    /** The codecs of what a value holds directly. */
    List<Codec> parts() {
        return List.of();
    }

    final boolean isPrimitive() {
        return primitive;
    }

    /** When each recipient needs a copy of a value. */
    enum Copying {
        NEVER,
        SINCE_VERSION_5,
        ALWAYS
    }

    final Copying copying() {
        return copying;
    }

    /** Returns whether that is more than it needed before. */
    final boolean needs(Copying needed) {
        boolean more = needed.compareTo(copying) > 0;
        copying = more ? needed : copying;
        return more;
    }
}
