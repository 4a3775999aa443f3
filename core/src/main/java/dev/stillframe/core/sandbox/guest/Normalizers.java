package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.text.Normalizer;
import java.util.BitSet;

/**
 * Normalization as of Unicode 16. Unicode never changes it for characters that it has assigned, so only later ones could
 * differ between JDKs, and those are left as they are.
 */
public final class Normalizers {
    private static final int CHAR_STEPS = 16;

    /** For each character that the JDK may make: its buffer doubles as it grows, and is then copied. */
    private static final int BUFFER_BYTES = 6;

    private static final BitSet ASSIGNED = new BitSet();

    static {
        for (String[] range : Pinned.rows("unicode.txt")) {
            ASSIGNED.set(Integer.parseInt(range[0], 16), Integer.parseInt(range[1], 16) + 1);
        }
    }

    private Normalizers() {}

    public static boolean isNormalized(CharSequence text, Normalizer.Form form) {
        String given = text.toString();
        return normalize(given, form).equals(given);
    }

    public static String normalize(CharSequence given, Normalizer.Form form) {
        String text = given.toString();
        var normal = new StringBuilder();
        // Unicode bounds what one character can become. That is paid for first, since the JDK cannot be stopped.
        int mostBytes = BUFFER_BYTES * (form == Normalizer.Form.NFKC || form == Normalizer.Form.NFKD ? 18 : 4);
        int start = 0;
        int marks = 0;
        for (int at = 0, end; at < text.length(); at = end) {
            int point = text.codePointAt(at);
            end = at + Character.charCount(point);
            boolean assigned = ASSIGNED.get(point);
            marks = assigned && mayBeSorted(point) ? marks + 1 : 0;
            // The JDK sorts a run of marks by insertion.
            Meter.charge(point < 0x80 ? 1 : CHAR_STEPS + 4L * marks, point < 0x80 ? 0 : mostBytes);
            if (!assigned) {
                normal.append(piece(text.substring(start, at), form)).appendCodePoint(point);
                start = end;
            }
        }
        return Strings.piece(normal.append(piece(text.substring(start), form)).toString());
    }

    private static String piece(String text, Normalizer.Form form) {
        return Strings.piece(Normalizer.normalize(text, form));
    }

    /** Marks, and the two half-width letters that become marks. */
    private static boolean mayBeSorted(int point) {
        int type = Character.getType(point);
        return type == Character.NON_SPACING_MARK
                || type == Character.COMBINING_SPACING_MARK
                || point == 0xFF9E
                || point == 0xFF9F;
    }
}
