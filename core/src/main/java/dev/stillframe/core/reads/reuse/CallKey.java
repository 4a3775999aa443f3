package dev.stillframe.core.reads.reuse;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.reads.store.ResultReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds, for one thread, the key by which one of a method's results is kept: eight bytes for the method and the shard, and then the
 * argument. Where it can, it writes that as a table's key, so that a plan can seek the result ahead just as it does a row.
 */
public final class CallKey {
    /** A call with a longer one is not kept. */
    public static final int MOST_BYTES = 2048;

    private static final int SHARD_BITS = 20;
    private static final int METHOD_BITS = 24;
    /** They are 0 if the argument is written as a key, and otherwise tell the {@link Form}. */
    private static final int FORM_BITS = 2;

    private final Codec argument;
    private final int formBits;
    /** Null once an argument has held a null, which no key can. */
    private @Nullable KeyCodec asKey;

    private final Encoder bytes;
    private long prefix;
    private long word;
    private long hash;

    /** A thread's keys of one form share one {@code buffer}, so only the last that was set is whole. */
    public CallKey(ServiceMethod method, Form form, Encoder buffer) {
        this.bytes = buffer;
        this.argument = method.argument();
        this.formBits = 1 + form.ordinal();
        this.asKey = form == Form.VALUE ? argument.asKey() : null;
    }

    /** No two of one placement are equal. The name's hash keeps those of two applications from taking each other's slots. */
    public static long prefixOf(ServiceMethod method, Shard shard) {
        long named = (long) method.toString().hashCode() << METHOD_BITS
                | Objects.checkIndex(method.number(), 1 << METHOD_BITS);
        return (named << SHARD_BITS | Objects.checkIndex(shard.index(), 1 << SHARD_BITS)) << FORM_BITS;
    }

    static boolean areOfOneMethod(long prefix, long other) {
        return (prefix ^ other) >>> (SHARD_BITS + FORM_BITS) == 0;
    }

    /** Whether the last one was written as a table's key is. */
    public boolean isLikeARow() {
        return asKey != null;
    }

    /** Takes an argument that has a {@link KeyWord}, and otherwise returns false. */
    public boolean setIfWord(long nextPrefix, @Nullable Object value) {
        prefix = nextPrefix;
        word = asKey == null ? KeyWord.NONE : asKey.word(value);
        hash = ResultReader.hashOf(prefix, word);
        return word != KeyWord.NONE;
    }

    /** Takes any admitted argument. It runs no service code. */
    public void set(long nextPrefix, @Nullable Object value) {
        if (!setIfWord(nextPrefix, value)) {
            write(value);
            hash = ResultReader.hashOf(bytes.buffer(), bytes.size());
        }
    }

    /** For {@link Form#JSON}: takes the argument as its client wrote it. */
    public void setText(long nextPrefix, byte[] json) {
        prefix = nextPrefix;
        word = KeyWord.NONE;
        bytes.truncate(0).i64(prefix | formBits).raw(json);
        hash = ResultReader.hashOf(bytes.buffer(), bytes.size());
    }

    public long prefix() {
        return prefix;
    }

    /** The argument's {@link KeyWord}, or none. */
    public long word() {
        return word;
    }

    public long hash() {
        return hash;
    }

    /** The whole key. */
    public Encoder bytes() {
        if (word != KeyWord.NONE) {
            KeyWord.append(word, bytes.truncate(0).i64(prefix));
        }
        return bytes;
    }

    private void write(@Nullable Object value) {
        if (asKey != null) {
            try {
                asKey.write(value, bytes.truncate(0).i64(prefix));
                return;
            } catch (BadValueException _) {
                asKey = null;
            }
        }
        argument.writeAdmitted(value, bytes.truncate(0).i64(prefix | formBits));
    }
}
