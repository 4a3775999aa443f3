package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.codec.JsonMeaning;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A part of an answer, read strictly. Each error names its place. */
record JsonValue(String path, JsonNode node) {
    static JsonValue parse(byte[] json) throws InvalidProof {
        try {
            return new JsonValue("answer", JsonTrees.parse(json));
        } catch (IOException | NumberFormatException | ArithmeticException e) {
            String problem = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage();
            throw new InvalidProof("the answer is not JSON: " + problem);
        }
    }

    /** Checks that this is an object with no field but these. */
    JsonValue only(String... names) throws InvalidProof {
        require(node.isObject(), "an object");
        for (Map.Entry<String, JsonNode> field : node.properties()) {
            if (!Arrays.asList(names).contains(field.getKey())) {
                throw new InvalidProof(path + " has the unknown field " + field.getKey());
            }
        }
        return this;
    }

    JsonValue get(String name) throws InvalidProof {
        require(node.isObject(), "an object");
        if (!node.has(name)) {
            throw new InvalidProof(path + " has no " + name);
        }
        return new JsonValue(path + "." + name, node.get(name));
    }

    List<JsonValue> items() throws InvalidProof {
        require(node.isArray(), "a list");
        return IntStream.range(0, node.size())
                .mapToObj(index -> new JsonValue(path + "[" + index + "]", node.get(index)))
                .toList();
    }

    /** Half a surrogate pair would be signed as a question mark, and so could stand in for one. */
    String text() throws InvalidProof {
        require(node.isTextual() && UTF_8.newEncoder().canEncode(node.textValue()), "a string");
        return node.textValue();
    }

    long number() throws InvalidProof {
        require(node.isIntegralNumber() && node.canConvertToLong(), "a whole number");
        return node.longValue();
    }

    /** Base64 has spare bits, so only the spelling that a node writes will do. */
    byte[] bytes() throws InvalidProof {
        try {
            byte[] bytes = Base64.getDecoder().decode(text());
            require(Base64.getEncoder().encodeToString(bytes).equals(node.textValue()), "base64");
            return bytes;
        } catch (IllegalArgumentException e) {
            throw new InvalidProof(path + " is not base64");
        }
    }

    /** The number below {@code count} that has this name. */
    int named(int count, IntFunction<String> names, String expected) throws InvalidProof {
        String name = text();
        int number = IntStream.range(0, count)
                .filter(candidate -> names.apply(candidate).equals(name))
                .findFirst()
                .orElse(-1);
        require(number >= 0, expected);
        return number;
    }

    /** Whether both are the same value. A tool that saves JSON may reorder a record's fields, and spell any number but a decimal its own way. */
    boolean sameAs(JsonValue other, JsonMeaning meaning) {
        return isSame(node, other.node, meaning);
    }

    @SuppressWarnings("BigDecimalEquals") // It compares the scale too.
    private static boolean isSame(JsonNode own, JsonNode other, JsonMeaning meaning) {
        if (isExact(own) && isExact(other)) {
            return meaning.hasScale()
                    ? own.decimalValue().equals(other.decimalValue())
                    : own.decimalValue().compareTo(other.decimalValue()) == 0;
        }
        if (!own.isContainerNode() || own.getNodeType() != other.getNodeType() || own.size() != other.size()) {
            return own.equals(other);
        }
        if (own.isArray()) {
            JsonMeaning ofItem = meaning.ofItem();
            return IntStream.range(0, own.size()).allMatch(index -> isSame(own.get(index), other.get(index), ofItem));
        }
        String subtype = own.path("type").textValue();
        Iterator<String> otherNames = other.fieldNames();
        for (Map.Entry<String, JsonNode> member : own.properties()) {
            String name = member.getKey();
            if ((meaning.hasOrder() && !name.equals(otherNames.next()))
                    || !isSame(member.getValue(), other.path(name), meaning.ofMember(name, subtype))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isExact(JsonNode value) {
        return value.isNumber() && !value.equals(JsonTrees.NEGATIVE_ZERO);
    }

    void require(boolean holds, String expected) throws InvalidProof {
        if (!holds) {
            throw new InvalidProof(path + " is not " + expected);
        }
    }
}
