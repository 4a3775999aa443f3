package dev.stillframe.cli;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.JsonParts;
import dev.stillframe.core.codec.JsonText;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.UnaryOperator;

/** Reads a file of changes: JSON objects, one after another or in an array, with any spacing, in any of Unicode's encodings. */
final class ChangeFile implements Iterator<ChangeRun.Line> {
    private static final List<String> OF_PUTS = List.of("key", "shard", "field", "was", "value");
    private static final List<String> OF_DELETIONS = List.of("key", "shard", "was", "value");
    private static final String FORM = "Each change is a JSON object, such as {\"key\":7,\"was\":1,\"value\":2}";

    private final JsonParser in;
    private final boolean deletes;
    private final UnaryOperator<Map<String, byte[]>> completion;
    private boolean looked;
    private int lastLine;

    ChangeFile(InputStream file, boolean deletes, UnaryOperator<Map<String, byte[]>> completion) throws IOException {
        this.in = JsonText.forAnyNames(StreamReadConstraints.builder()).build().createParser(file);
        this.deletes = deletes;
        this.completion = completion;
    }

    @Override
    public boolean hasNext() {
        try {
            while (!looked) {
                JsonToken token = in.nextToken();
                looked = token != JsonToken.END_ARRAY
                        && !(token == JsonToken.START_ARRAY
                                && in.getParsingContext().getParent().inRoot());
            }
        } catch (IOException e) {
            throw malformed(e);
        }
        return in.currentToken() != null;
    }

    @Override
    public ChangeRun.Line next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        looked = false;
        JsonLocation start = in.currentTokenLocation();
        String place =
                "line " + start.getLineNr() + (start.getLineNr() == lastLine ? ", column " + start.getColumnNr() : "");
        lastLine = start.getLineNr();
        if (in.currentToken() != JsonToken.START_OBJECT) {
            throw refusal(place, "this is no object. " + FORM + ", and CSV is not taken");
        }
        try {
            return new ChangeRun.Line(
                    place, completion.apply(checked(place, JsonParts.membersOf(JsonParts.copyOf(in)))));
        } catch (BadValueException e) {
            throw refusal(place, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    private Map<String, byte[]> checked(String place, Map<String, byte[]> change) {
        List<String> known = deletes ? OF_DELETIONS : OF_PUTS;
        for (String name : change.keySet()) {
            if (!known.contains(name)) {
                throw refusal(
                        place,
                        change.containsKey("stamp")
                                ? "this is an export of changes. To undo them, give each row's last new as was, and its first old as value"
                                : "unknown field \"" + name + "\": use " + known);
            }
        }
        if (deletes && change.containsKey("value") && change.put("was", change.remove("value")) != null) {
            throw refusal(place, "give the row's present value once, as was or as value");
        }
        return change;
    }

    private ClusterException malformed(IOException cause) {
        String problem = cause instanceof JsonProcessingException json
                ? json.getOriginalMessage().replaceFirst("(?s) \\((for|start marker) .*|(: enable|, from) `.*", "")
                : ClusterException.reason(cause);
        boolean encoding = cause instanceof CharConversionException || problem.contains("UTF-8");
        return refusal(
                "line " + in.currentLocation().getLineNr(),
                encoding
                        ? "this is not UTF-8, so save the file as that (" + problem + ")"
                        : "this is not JSON (" + problem + "). " + FORM);
    }

    private static ClusterException refusal(String place, String reason) {
        return new ClusterException("nothing was changed: " + place + ": " + reason);
    }
}
