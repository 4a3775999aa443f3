package dev.stillframe.core.codec;

import static dev.stillframe.core.codec.Samples.codec;
import static dev.stillframe.core.codec.Samples.utf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.codec.Samples.Circle;
import dev.stillframe.core.codec.Samples.Colour;
import dev.stillframe.core.codec.Samples.Dot;
import dev.stillframe.core.codec.Samples.Group;
import dev.stillframe.core.codec.Samples.Serial;
import dev.stillframe.core.codec.Samples.Shape;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
    record Line(int quantity, String note) {
        Line {
            if (quantity < 0) {
                throw new IllegalArgumentException("a quantity cannot be negative");
            }
        }
    }

    record Order(
            List<Line> lines,
            Map<Byte, Colour> colours,
            Set<String> tags,
            Map<Serial, UUID> ids,
            Optional<Instant> at,
            Shape shape,
            Float ratio,
            BigDecimal total,
            Boolean paid) {}

    private static final Codec ORDER = codec(Order.class);

    @Test
    void noWholeTypeTakesTheShortFormOfALargeJavaScriptNumber() {
        byte[] json = "1.1805916207174113e+21".getBytes(StandardCharsets.UTF_8);
        assertThatThrownBy(() -> codec(BigInteger.class).fromJson(json)).isInstanceOf(BadValueException.class);
        assertThatThrownBy(() -> codec(Long.class).fromJson(json)).isInstanceOf(BadValueException.class);
        assertThat(codec(Double.class).fromJson(json)).isEqualTo(0x1p70);
    }

    @Test
    void writesComponentsByNameInTheirOrder() {
        Order order = new Order(
                List.of(new Line(2, null)),
                Map.of((byte) 10, Colour.RED, (byte) 9, Colour.GREEN),
                Set.of("b", "c", "a"),
                Map.of(new Serial(7), new UUID(0, 1)),
                Optional.of(Instant.EPOCH),
                new Circle(1.5),
                Float.NaN,
                new BigDecimal("1.50"),
                true);
        assertThat(ORDER.toJson(order)).asString(StandardCharsets.UTF_8).isEqualToIgnoringWhitespace("""
                {"lines": [{"quantity": 2, "note": null}], "colours": {"9": "GREEN", "10": "RED"}, "tags": ["a", "b", "c"],
                 "ids": [{"key": {"value": 7}, "value": "00000000-0000-0000-0000-000000000001"}],
                 "at": "1970-01-01T00:00:00Z", "shape": {"type": "Circle", "radius": 1.5},
                 "ratio": "NaN", "total": 1.50, "paid": true}""");
    }

    @Test
    void whatIsMissingIsEmptyOrNull() {
        assertThat(ORDER.fromJson(utf8("\uFEFF{}")))
                .isEqualTo(
                        new Order(List.of(), Map.of(), Set.of(), Map.of(), Optional.empty(), null, null, null, null));
    }

    @Test
    void theDiscriminatorMayComeLast() {
        String json = "{'members': [{'radius': 2, 'type': 'Circle'}, {'type': 'Dot'}], 'type': 'Group'}";
        assertThat(codec(Shape.class).fromJson(utf8(json.replace('\'', '"'))))
                .isEqualTo(new Group(List.of(new Circle(2), new Dot())));
    }

    @Test
    void aVariantOnItsOwnMayNameItselfButNoOther() {
        assertThat(codec(Dot.class).fromJson(utf8("{\"type\": \"Dot\"}"))).isEqualTo(new Dot());
        assertThatThrownBy(() -> codec(Dot.class).fromJson(utf8("{\"type\": \"Circle\"}")))
                .hasMessage("type: expected Dot");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " \n", "{}", "\uFEFF"})
    void nothingNeedsNoBody(String json) {
        assertThat(codec(void.class).fromJson(utf8(json))).isNull();
        assertThat(codec(Dot.class).fromJson(utf8(json))).isEqualTo(new Dot());
    }

    @Test
    void nothingTakesNoFields() {
        assertThatThrownBy(() -> codec(Void.class).fromJson(utf8("{\"a\": 1}")))
                .hasMessageStartingWith("expected no value");
    }

    @Test
    void byteArraysAreBase64() {
        assertThat(codec(byte[].class).toJson(new byte[] {-1, 0})).isEqualTo(utf8("\"/wA=\""));
        assertThat(codec(byte[].class).fromJson(utf8("\"/wA=\""))).isEqualTo(new byte[] {-1, 0});
        assertThatThrownBy(() -> codec(byte[].class).fromJson(utf8("\"*\""))).hasMessage("expected Base64");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                              | malformed JSON: the text is empty
            {"paid": tru}                                   | malformed JSON at line 1, column
            {"lines": [{"quantity": 1}                      | lines: malformed JSON at line 1, column 27
            {} {}                                           | trailing text
            {} ]                                            | trailing text
            []                                              | expected an object, found an array
            {"paid": true, "paid": true}                    | paid: duplicate field
            {"lines": [{"quantity": 1, "nose": ""}]}        | lines[0]: unknown field "nose": Line has [quantity, note]
            {"lines": [{"quantity": 1}, {}]}                | lines[1].quantity: missing
            {"lines": [{"quantity": null}]}                 | lines[0].quantity: expected a whole number, found null
            {"lines": [{"quantity": "1"}]}                  | lines[0].quantity: expected a whole number, found a string
            {"lines": [{"quantity": 1.5}]}                  | lines[0].quantity: expected a whole number, found a number with
            {"lines": [{"quantity": 2147483648}]}           | lines[0].quantity: out of range
            {"lines": [{"quantity": 99999999999999999999}]} | lines[0].quantity: out of range
            {"lines": [{"quantity": -1}]}                   | lines[0]: not a valid Line: a quantity cannot be negative
            {"colours": {"128": "RED"}}                     | colours["128"]: out of range
            {"colours": {"1": "red"}}                       | colours["1"]: expected one of [RED, GREEN, BLUE], found "red"
            {"colours": {"1": "RED", "1": "RED"}}           | colours[1]: duplicate key
            {"tags": ["a", "a"]}                            | tags[1]: duplicate key
            {"tags": [null]}                                | tags[0]: a key cannot be null
            {"ids": [{"key": {"value": 1}}]}                | ids[0]: an entry needs one "key" and one "value"
            {"ids": [{"value": "1-1-1-1-1"}]}               | ids[0]: expected a text such as
            {"at": "yesterday"}                             | at: expected a text such as "2027-01-31T09:30:00Z"
            {"shape": {"radius": 1}}                        | shape.type: missing: expected one of [
            {"shape": {"type": "Square"}}                   | shape: expected one of [
            {"shape": {"type": "Dot", "type": "Dot"}}       | shape.type: duplicate field
            {"ratio": 1e39}                                 | ratio: out of range
            {"total": 1e999999999}                          | total: out of range
            {"total": 1e99999999999}                        | total: out of range
            {"paid": 1}                                     | paid: expected true or false, found a number
            """)
    void aRefusalNamesTheFieldAndTheCause(String json, String message) {
        assertThatThrownBy(() -> ORDER.fromJson(utf8(json)))
                .isInstanceOf(BadValueException.class)
                .hasMessageStartingWith(message)
                .hasMessageNotContaining("`");
    }
}
