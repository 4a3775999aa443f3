package dev.stillframe.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the commonest kind of argument without a parser, whose start costs more than such a text does: one short object, with no spaces, of
 * whole numbers, booleans, nulls and strings of plain ASCII. It refuses nothing. Any other text is left to {@link JsonInput}.
 */
final class PlainJson {
    private static final int MOST_BYTES = 512;

    /** So many always fit in a long. */
    private static final int MOST_DIGITS = 18;

    private static final byte[] NULL = {'n', 'u', 'l', 'l'};
    private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
    private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};

    private final byte[] text;
    private int at = 1;
    private @Nullable Object value;

    private PlainJson(byte[] text) {
        this.text = text;
    }

    /** What a text has before a field's value. */
    static byte[][] namesOf(List<Component> fields) {
        return fields.stream().map(field -> Names.quoted("", field.name(), ":")).toArray(byte[][]::new);
    }

    /** Fills in the fields that the text gives, or returns false. It runs no service code, and counts no heap. */
    static boolean read(byte[] text, Component[] fields, byte[][] names, @Nullable Object[] values, boolean[] given) {
        return text.length > 1
                && text.length <= MOST_BYTES
                && text[0] == '{'
                && text[text.length - 1] == '}'
                && (text.length == 2 || new PlainJson(text).members(fields, names, values, given));
    }

    /** Takes only the order of the declaration. The closing brace ends every loop here. */
    private boolean members(Component[] fields, byte[][] names, @Nullable Object[] values, boolean[] given) {
        for (int index = 0; index < fields.length; index++) {
            if (skip(names[index])) {
                if (!readValue(fields[index].codec())) {
                    return false;
                }
                values[index] = value;
                given[index] = true;
                if (text[at] != ',') {
                    return at == text.length - 1;
                }
                at++;
            }
        }
        return false;
    }

    private boolean readValue(Codec codec) {
        if (codec instanceof IntegerCodec numbers && text[at] != 'n') {
            return readNumber(numbers);
        }
        if (codec instanceof StringCodec && text[at] == '"') {
            return readString();
        }
        if (codec instanceof BooleanCodec && text[at] != 'n') {
            value = text[at] == 't';
            return skip(text[at] == 't' ? TRUE : FALSE);
        }
        value = null;
        return (codec instanceof ScalarCodec || codec instanceof RecordCodec) && !codec.isPrimitive() && skip(NULL);
    }

    private boolean readNumber(IntegerCodec codec) {
        boolean negative = text[at] == '-';
        int start = negative ? at + 1 : at;
        int end = start;
        long number = 0;
        for (int digit; (digit = text[end] - '0') >= 0 && digit <= 9; end++) {
            number = 10 * number + digit;
        }
        number = negative ? -number : number;
        if (end == start || end - start > MOST_DIGITS || (text[start] == '0' && end - at > 1) || !codec.fits(number)) {
            return false;
        }
        at = end;
        value = codec.box(number);
        return true;
    }

    private boolean readString() {
        int start = at + 1;
        int end = start;
        while (end < text.length - 1 && text[end] >= ' ' && text[end] != '"' && text[end] != '\\') {
            end++;
        }
        at = end + 1;
        value = new String(text, start, end - start, StandardCharsets.ISO_8859_1);
        return text[end] == '"';
    }

    private boolean skip(byte[] expected) {
        int end = at + expected.length;
        if (end >= text.length || !Arrays.equals(text, at, end, expected, 0, expected.length)) {
            return false;
        }
        at = end;
        return true;
    }
}
