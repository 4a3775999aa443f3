package dev.stillframe.server.routes;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.stillframe.core.codec.JsonText;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Parses the body of {@code POST /v1/watch}. Each argument stays the text that the client sent. */
final class WatchList {
    private static final JsonFactory JSON = JsonText.forAnyNames(StreamReadConstraints.builder())
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .build();

    private static final int MOST_NAME_CHARS = 255;

    @SuppressWarnings("ArrayRecordComponent")
    record Item(String service, String method, byte[] argument) {}

    private WatchList() {}

    static List<Item> parse(byte[] body) {
        List<Item> items = new ArrayList<>();
        // A factory remembers the names that it has parsed, however long.
        try (JsonParser in = JSON.copy().createParser(JsonText.withoutHalfPairs(body))) {
            require(in.nextToken() == JsonToken.START_OBJECT
                    && "watches".equals(in.nextFieldName())
                    && in.nextToken() == JsonToken.START_ARRAY);
            while (in.nextToken() == JsonToken.START_OBJECT && items.size() <= WatchRequest.MOST_READS) {
                items.add(itemOf(in, body));
            }
            require(!items.isEmpty()
                    && items.size() <= WatchRequest.MOST_READS
                    && in.currentToken() == JsonToken.END_ARRAY
                    && in.nextToken() == JsonToken.END_OBJECT
                    && in.nextToken() == null);
        } catch (IOException _) {
            throw malformed();
        }
        return items;
    }

    private static Item itemOf(JsonParser in, byte[] body) throws IOException {
        String service = "";
        String method = "";
        byte[] argument = {};
        Set<String> given = new HashSet<>();
        for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
            require(given.add(field));
            in.nextToken();
            switch (field) {
                case "service" -> service = nameOf(in);
                case "method" -> method = nameOf(in);
                case "argument" -> argument = textOf(in, body);
                default -> throw malformed();
            }
        }
        require(!service.isEmpty() && !method.isEmpty());
        return new Item(service, method, argument);
    }

    private static String nameOf(JsonParser in) throws IOException {
        require(in.currentToken() == JsonToken.VALUE_STRING && in.getTextLength() <= MOST_NAME_CHARS);
        return in.getText();
    }

    private static byte[] textOf(JsonParser in, byte[] body) throws IOException {
        int start = (int) in.currentTokenLocation().getByteOffset();
        in.skipChildren().finishToken();
        return Arrays.copyOfRange(body, start, (int) in.currentLocation().getByteOffset());
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw malformed();
        }
    }

    private static Refusal malformed() {
        return new Refusal(
                Code.BAD_REQUEST,
                "the body must be JSON with 1 to " + WatchRequest.MOST_READS
                        + " watches, as in {\"watches\": [{\"service\": \"shop\", \"method\": \"stock\", \"argument\": 7}]}");
    }
}
