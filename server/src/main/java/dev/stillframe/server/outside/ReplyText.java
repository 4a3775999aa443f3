package dev.stillframe.server.outside;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a reply's body into text, by the coding and the charset that its head names, and knows whether that text is exact. */
final class ReplyText implements AutoCloseable {
    private static final Pattern CHARSET = Pattern.compile("(?i);\\s*charset\\s*=\\s*[\"']?(\\w[\\w.:+-]*)");

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final int mostBytes;
    private final SecretMask mask;
    private final Charset declared;
    private final boolean json;
    private final @Nullable Decompressor decompressor;

    ReplyText(HttpHeaders head, int mostBytes, SecretMask mask) {
        this.mostBytes = mostBytes;
        this.mask = mask;
        Matcher named = CHARSET.matcher(head.get("content-type", ""));
        this.declared = named.find() ? Charset.forName(named.group(1), UTF_8) : UTF_8;
        this.json = head.get("content-type", "").toLowerCase(Locale.ROOT).contains("json");
        String coding = String.join(",", head.getAll("content-encoding")).toLowerCase(Locale.ROOT);
        this.decompressor = Decompressor.of(coding, this::keep);
    }

    /** Returns whether the rest of the body is wanted. */
    boolean add(ByteBuf part) {
        if (decompressor == null) {
            keep(part);
        } else if (!decompressor.add(part)) {
            return false;
        }
        return !isFull();
    }

    private void keep(ByteBuf plain) {
        if (!isFull()) {
            bytes.writeBytes(ByteBufUtil.getBytes(plain));
        }
    }

    /** A credential that straddles the limit must be whole to be found. */
    private boolean isFull() {
        return bytes.size() > mostBytes + mask.mostChars();
    }

    /** For a body that has ended. Null if it is too long, or is not what its head says. */
    @Nullable
    String exactly() {
        if (bytes.size() > mostBytes || (decompressor != null && !decompressor.isWhole())) {
            return null;
        }
        try {
            return hidden(charset()
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes.toByteArray()))
                    .toString());
        } catch (CharacterCodingException _) {
            return null;
        }
    }

    /** As much as can be read, and fits the limit. Unless the body has ended, its last characters may be part of a credential. */
    String roughly(boolean ended) {
        String text = hidden(bytes.toString(charset()));
        int unsafeChars = ended && !isFull() && (decompressor == null || decompressor.isWhole()) ? 0 : mask.mostChars();
        var safe = CharBuffer.wrap(text, 0, Math.max(0, text.length() - unsafeChars));
        var _ = UTF_8.newEncoder().encode(safe, ByteBuffer.allocate(mostBytes), true);
        return text.substring(0, safe.position());
    }

    /** Many servers put Latin-1 on whatever they send, but JSON is UTF-8 by its standard, and so is a text with that mark. */
    private Charset charset() {
        if (!declared.equals(ISO_8859_1)) {
            return declared.equals(US_ASCII) ? UTF_8 : declared;
        }
        byte[] body = bytes.toByteArray();
        boolean marked = new String(body, 0, Math.min(3, body.length), UTF_8).equals("\uFEFF");
        return marked || (json && ByteBufUtil.isText(Unpooled.wrappedBuffer(body), UTF_8)) ? UTF_8 : declared;
    }

    private String hidden(String text) {
        return mask.hideIn(text.startsWith("\uFEFF") ? text.substring(1) : text);
    }

    @Override
    public void close() {
        if (decompressor != null) {
            decompressor.close();
        }
    }
}
