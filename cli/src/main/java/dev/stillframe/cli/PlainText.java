package dev.stillframe.cli;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/**
 * Keeps a terminal from obeying what services and their users wrote. Each control character of a stream of UTF-8, but for
 * newlines and tabs, becomes the escape that JSON has for it, so a string in JSON keeps its value.
 */
final class PlainText extends FilterOutputStream {
    /** The first byte of U+0080 to U+00BF, the first 32 of which are controls. */
    private static final int LEAD = 0xC2;

    private boolean afterLead;

    private PlainText(OutputStream out) {
        super(out);
    }

    /** It writes UTF-8 in any locale, since output is saved and read back, and a missing character would become a question mark. */
    static PrintStream around(PrintStream raw) {
        return new PrintStream(new PlainText(raw), true, StandardCharsets.UTF_8) {
            @Override
            public boolean checkError() {
                return raw.checkError();
            }
        };
    }

    @Override
    public void write(int next) throws IOException {
        write(new byte[] {(byte) next}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        var plain = new ByteArrayOutputStream(length);
        for (int i = offset; i < offset + length; i++) {
            int next = bytes[i] & 0xFF;
            boolean high = afterLead && next >= 0x80 && next < 0xA0;
            if (afterLead && !high) {
                plain.write(LEAD);
            }
            afterLead = next == LEAD;
            if (high || next == 0x7F || (next < ' ' && next != '\n' && next != '\t')) {
                plain.writeBytes("\\u%04x".formatted(next).getBytes(StandardCharsets.US_ASCII));
            } else if (!afterLead) {
                plain.write(next);
            }
        }
        plain.writeTo(out);
    }
}
