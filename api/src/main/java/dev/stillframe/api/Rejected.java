package dev.stillframe.api;

/** Thrown by a service to say no. An update that throws it changes nothing, and a client sees {@code rejected}. */
public final class Rejected extends RuntimeException {
    static final int MOST_CODE_CHARS = 64;

    private final String code;

    public Rejected(String message) {
        super(message, null, false, false);
        this.code = "";
    }

    /**
     * @param code for programs to tell this refusal from others, such as {@code sold_out}: 1 to 64 ASCII letters,
     *     digits, underscores, dots and hyphens
     * @param message for people
     */
    public Rejected(String code, String message) {
        super(message, null, false, false);
        if (code == null || !isCode(code)) {
            throw new IllegalArgumentException("the code of a Rejected comes before its message, and is 1 to "
                    + MOST_CODE_CHARS + " ASCII letters, digits, underscores, dots and hyphens");
        }
        this.code = code;
    }

    /** The code that it was thrown with, or else the empty string. */
    public String code() {
        return code;
    }

    private static boolean isCode(String text) {
        boolean valid = !text.isEmpty() && text.length() <= MOST_CODE_CHARS;
        for (int i = 0; valid && i < text.length(); i++) {
            char c = text.charAt(i);
            valid = (c < 128 && Character.isLetterOrDigit(c)) || c == '_' || c == '.' || c == '-';
        }
        return valid;
    }
}
