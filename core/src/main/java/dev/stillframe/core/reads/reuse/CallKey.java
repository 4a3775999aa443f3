package dev.stillframe.core.reads.reuse;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.catalog.Shard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes, for one thread, the keys by which one method's results are kept: eight bytes for the method and the shard, and then the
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

    public CallKey(ServiceMethod method, Form form) {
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

    /** Writes the key of an admitted argument in the place of what a buffer held. It runs no service code. Returns the argument's {@link KeyWord}, or none. */
    public long write(long prefix, @Nullable Object value, Encoder out) {
        long word = asKey == null ? KeyWord.NONE : asKey.word(value);
        if (word == KeyWord.NONE) {
            writeBytes(prefix, value, out);
        } else {
            KeyWord.append(word, out.truncate(0).i64(prefix));
        }
        return word;
    }

    private void writeBytes(long prefix, @Nullable Object value, Encoder out) {
        if (asKey != null) {
            try {
                asKey.write(value, out.truncate(0).i64(prefix));
                return;
            } catch (BadValueException _) {
                asKey = null;
            }
        }
        argument.writeAdmitted(value, out.truncate(0).i64(prefix | formBits));
    }
}
