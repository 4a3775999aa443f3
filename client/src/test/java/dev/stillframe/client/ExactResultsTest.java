package dev.stillframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.codec.AnyValues;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The type that a program reads a result as need not be the service's. The value stays as it is, or the read fails. */
class ExactResultsTest {
    record Holder<T>(T held) {}

    record Counted(int count, boolean sold) {}

    static final class Bean {
        @JsonFormat(pattern = "dd/MM/uuuu")
        public LocalDate day = LocalDate.EPOCH;

        public long amount;
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
    @JsonTypeName("a")
    static final class Tagged {
        public long amount;
        public BigDecimal price = BigDecimal.ZERO;
        public float weight;
    }

    static final class Flat {
        @JsonUnwrapped
        public Bean bean = new Bean();
    }

    static final class Texts {
        @JsonFormat(shape = JsonFormat.Shape.STRING)
        public LocalDate day = LocalDate.EPOCH;
    }

    @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
    static final class Named {
        public int id;
    }

    static final class Graph {
        public Set<Named> first = Set.of();
        public List<Named> all = List.of();
    }

    static final class Meters {
        @JsonValue
        final double length;

        @JsonCreator
        Meters(double length) {
            this.length = length;
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long                    | 1234567890.5
            long                    | 9007199254740993.5
            long                    | "007"
            long                    | ""
            long                    | null
            java.lang.Long          | ""
            java.lang.Long          | "null"
            java.lang.Integer       | 1.5
            int                     | 1e-400
            short                   | 1.5
            byte                    | 255
            byte                    | 1.5
            char                    | 65
            boolean                 | 2
            boolean                 | null
            [J                      | [1.5]
            [I                      | [null]
            [D                      | [9007199254740993]
            double                  | 9007199254740993
            double                  | 0.10000000000000000001
            double                  | 1E+400
            double                  | 1e-400
            double                  | "1.0"
            float                   | 16777217
            float                   | 0.123456789
            float                   | 1.0E300
            java.math.BigInteger    | 1.5
            java.math.BigDecimal    | ""
            java.time.LocalDate     | "2027-01-31T09:30:00"
            java.time.LocalDate     | 7
            java.time.LocalTime     | "2027-01-31T09:30:00"
            java.time.LocalDateTime | "2027-01-31T09:30:00Z"
            java.time.Instant       | 1800000000000
            java.time.Instant       | "2016-12-31T23:59:60Z"
            java.time.Instant       | ""
            java.time.Duration      | 1500
            java.util.Date          | "2027-01-31T09:30:00.000001Z"
            java.util.UUID          | "AAAAAAAAAAAAAAAAAAAAAA=="
            java.util.Map<java.lang.Long,java.lang.Long>   | {"7":1,"007":2}
            java.util.Map<java.lang.Byte,java.lang.Long>   | {"255":1}
            java.util.Map<java.util.UUID,java.lang.Long>   | {"1-1-1-1-1":1}
            java.util.List<java.lang.Long>                 | [1.5]
            java.util.OptionalLong                         | 1.5
            dev.stillframe.client.ExactResultsTest$Bean    | {"amount":1.5}
            dev.stillframe.client.ExactResultsTest$Counted | {"count":null}
            dev.stillframe.client.ExactResultsTest$Tagged  | {"amount":1.5,"kind":"a"}
            dev.stillframe.client.ExactResultsTest$Tagged  | {"weight":0.123456789,"kind":"a"}
            dev.stillframe.client.ExactResultsTest$Flat    | {"amount":1.5}
            dev.stillframe.client.ExactResultsTest$Texts   | {"day":"2027-01-31T09:30:00"}
            dev.stillframe.client.ExactResultsTest$Meters  | 9007199254740993
            dev.stillframe.client.ExactResultsTest$Meters  | 0.10000000000000000001
            java.util.Calendar                             | "2027-01-31T09:30:00.000001Z"
            java.sql.Date                                  | "2027-01-31T09:30:00.000001Z"
            java.time.ZonedDateTime                        | 1800000000000
            java.util.Set<java.lang.Long>                  | [1,1]
            java.util.TreeSet<java.lang.String>            | ["a","a"]
            java.util.Map<java.lang.Double,java.lang.Long> | {"9007199254740993":1}
            java.util.Map<java.math.BigInteger,java.lang.Long> | {"7":1,"007":2}
            java.util.Map<dev.stillframe.client.ExactResultsTest$Counted,java.lang.Long> | [{"key":{"a":1},"value":1},{"key":{"a":2},"value":2}]
            """)
    void aValueThatTheTypeCannotHoldIsRefused(String type, String json) {
        assertThatThrownBy(() -> read(typeOf(type), json)).hasMessageContaining("its result is not a");
        assertThatThrownBy(() -> read(holderOf(typeOf(type)), "{\"held\":" + json + "}"))
                .hasMessageContaining("its result is not a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long                 | 9007199254740993.00        | 9007199254740993
            int                  | 5.0                        | 5
            byte                 | -128                       | -128
            double               | 19.90                      | 19.9
            double               | 1152921504606846976        | 1.152921504606847E18
            double               | "-Infinity"                | "-Infinity"
            float                | 7                          | 7.0
            java.math.BigDecimal | 7                          | 7
            java.lang.String     | 19.90                      | "19.90"
            java.util.Date       | "2027-01-31T09:30:00.001Z" | "2027-01-31T09:30:00.001+00:00"
            dev.stillframe.client.ExactResultsTest$Counted | {} | {"count":0,"sold":false}
            dev.stillframe.client.ExactResultsTest$Bean    | {"day":"31/01/2027"} | {"day":"31/01/2027","amount":0}
            dev.stillframe.client.ExactResultsTest$Tagged  | {"price":1.10,"weight":0.1,"kind":"a"} | {"kind":"a","amount":0,"price":1.10,"weight":0.1}
            dev.stillframe.client.ExactResultsTest$Meters  | 19.90 | 19.9
            java.sql.Timestamp                             | "2027-01-31T09:30:00.123456Z" | "2027-01-31T09:30:00.123456Z"
            java.util.Date                                 | "0001-01-01T00:00:00Z" | "0001-01-01T00:00:00.000+00:00"
            java.util.TreeSet<java.lang.String>            | ["b","a"] | ["a","b"]
            java.util.Map<java.lang.Double,java.lang.Long> | {"7":1} | {"7.0":1}
            java.util.Map<java.sql.Timestamp,java.lang.Long> | {"2027-01-31T09:30:00.123456Z":1} | {"2027-01-31T09:30:00.123456Z":1}
            """)
    void oneThatItCanHoldIsTaken(String type, String json, String written) {
        assertThat(Json.write(read(typeOf(type), json))).asString(UTF_8).isEqualTo(written);
    }

    @Test
    void aSetKeepsAnItemThatIsDefinedLater() {
        var graph = (Graph) read(Json.MAPPER.constructType(Graph.class), "{\"first\":[1],\"all\":[{\"id\":1}]}");

        assertThat(graph.first).hasSize(1).containsExactlyElementsOf(graph.all);
    }

    @Test
    void withNoTypeADoubleIsStillADouble() {
        assertThat(read(typeOf("java.lang.Object"), "[19.9,-0.0,1.0E300,19.90,1.5e-7,7]"))
                .isEqualTo(List.of(19.9, -0.0, 1e300, new BigDecimal("19.90"), new BigDecimal("1.5e-7"), 7));
    }

    @ParameterizedTest
    @ValueSource(classes = {Object.class, Map.class, JsonNode.class})
    void anyValueThatIsReadWithNoTypeGoesBackUnchanged(Class<?> untyped) throws UnsupportedTypeException {
        Codec node = new Codecs().of(AnyValues.Kinds.class);
        var values = new AnyValues(new Random(1));
        for (int i = 0; i < 200; i++) {
            String json = new String(node.toJson(values.of(AnyValues.Kinds.class)), UTF_8);

            byte[] sentBack = Json.write(read(Json.MAPPER.constructType(untyped), json));

            assertThat(node.toJson(node.fromJson(sentBack))).asString(UTF_8).isEqualTo(json);
        }
    }

    private static JavaType typeOf(String name) {
        return Json.MAPPER.getTypeFactory().constructFromCanonical(name);
    }

    private static JavaType holderOf(JavaType held) {
        return Json.MAPPER.getTypeFactory().constructParametricType(Holder.class, held);
    }

    private static Object read(JavaType type, String json) {
        return Json.result("{\"result\":" + json + "}", "/result", type);
    }
}
