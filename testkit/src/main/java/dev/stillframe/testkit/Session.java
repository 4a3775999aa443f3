package dev.stillframe.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.stillframe.core.codec.JsonText;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Who a client is, and the newest frame that it has seen. */
final class Session {
    private static final JsonFactory JSON =
            JsonText.forAnyNames(StreamReadConstraints.builder()).build();

    private final String key;
    private final boolean admin;
    private @Nullable String token;
    private long frame;
    private int settlings;

    Session(String key, boolean admin) {
        this.key = key;
        this.admin = admin;
    }

    /** An update if it has an idempotency key, and otherwise a read. */
    Request request(String service, String method, byte[] json, @Nullable String idempotencyKey, Consistency mode) {
        boolean update = idempotencyKey != null;
        return new Request(update, service, method, json, token, 0, mode, idempotencyKey, false, false, key, admin);
    }

    /** Keeps an answer's token if it is the newest, and returns the JSON of its result. */
    byte[] accept(Answer answer) {
        return accept(answer.json());
    }

    /** A service's refusal has a token too. */
    void accept(Failure failure) {
        if (failure.position() != null) {
            accept(failure.position().getBytes(UTF_8));
        }
    }

    private byte[] accept(byte[] json) {
        byte[] result = {};
        String itsToken = null;
        long itsFrame = 0;
        try (JsonParser in = JSON.copy().createParser(withoutSurrogates(json))) {
            in.nextToken();
            while (in.nextToken() == JsonToken.FIELD_NAME) {
                in.nextToken();
                switch (in.currentName()) {
                    case "result" -> result = rawValue(in, json);
                    case "token" -> itsToken = in.getText();
                    case "frame" -> itsFrame = Long.parseLong(in.getText());
                    default -> in.skipChildren();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        keep(itsFrame, itsToken);
        return result;
    }

    /** Whether its token is from after the cluster had settled so many times. */
    boolean hasSeen(int count) {
        return settlings >= count;
    }

    void saw(int count) {
        settlings = Math.max(settlings, count);
    }

    void observe(Session other) {
        keep(other.frame, other.token);
    }

    private void keep(long seenFrame, @Nullable String seenToken) {
        if (seenFrame > frame) {
            frame = seenFrame;
            token = seenToken;
        }
    }

    /** Jackson refuses half a pair in a name. This has everything at the same place, and is only for finding the fields. */
    private static byte[] withoutSurrogates(byte[] json) {
        return new String(json, ISO_8859_1).replaceAll("(?<=\\\\u)[dD]", "0").getBytes(ISO_8859_1);
    }

    private static byte[] rawValue(JsonParser in, byte[] json) throws IOException {
        int start = (int) in.currentTokenLocation().getByteOffset();
        in.skipChildren().finishToken();
        return Arrays.copyOfRange(json, start, (int) in.currentLocation().getByteOffset());
    }
}
