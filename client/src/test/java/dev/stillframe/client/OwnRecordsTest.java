package dev.stillframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A record crosses the client as a node sees it: its fields, whatever methods and annotations it has. */
class OwnRecordsTest {
    record Hidden(String name, @JsonIgnore String passwordHash) {}

    record Renamed(@JsonProperty("balance_cents") long cents) {}

    record Swapped(
            @JsonProperty("b") int a, @JsonProperty("a") int b) {}

    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    @JsonIgnoreProperties("lastName")
    record Snake(
            String firstName,
            String lastName,
            @JsonFormat(pattern = "dd.MM.yy") LocalDate born) {}

    @JsonIgnoreType
    @JsonSerialize(using = ToStringSerializer.class)
    record Id(@JsonValue long number) {
        @JsonCreator
        static Id of(String text) {
            return new Id(-1);
        }
    }

    record Price(int cents) {
        @Override
        public int cents() {
            return 3 * cents;
        }
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
    sealed interface Payment {
        default boolean isFree() {
            return false;
        }

        @JsonProperty
        default int fee() {
            return 1;
        }
    }

    @JsonTypeName("card")
    record Card(float limit) implements Payment {}

    enum Side {
        @JsonProperty("RIGHT")
        LEFT {},
        @JsonProperty("LEFT")
        RIGHT;

        @Override
        public String toString() {
            return "side";
        }
    }

    record Box<T>(T item) {}

    record Nested(Id id, List<Payment> payments, Side side, Map<Side, Price> prices, Box<Box<Long>> box) {}

    record Pair(int number, String text) {}

    record Bags(Map<String, Integer> counts, Set<Long> ids, Map<Pair, Set<Side>> sides) {}

    record Grown(int count, String text, List<String> list, Map<Pair, Long> map, Optional<String> note) {}

    static Stream<Record> values() {
        return Stream.of(
                new Hidden("ann", "5f4dcc"),
                new Renamed(1990),
                new Swapped(1, 2),
                new Snake("Ann", "Lee", LocalDate.of(1931, 2, 3)),
                new Id(7),
                new Price(250),
                new Card(7.038531E-26f),
                new Nested(
                        new Id(7),
                        List.of(new Card(7.038531E-26f)),
                        Side.LEFT,
                        Map.of(Side.LEFT, new Price(250)),
                        new Box<>(new Box<>(5L))));
    }

    @ParameterizedTest
    @MethodSource("values")
    void aNodeGetsItsFields(Record value) throws UnsupportedTypeException {
        assertThat(new Codecs().of(value.getClass()).fromJson(Json.write(value)))
                .isEqualTo(value);
    }

    @ParameterizedTest
    @MethodSource("values")
    void itGetsANodesFields(Record value) throws UnsupportedTypeException {
        Codec node = new Codecs().of(value.getClass());

        assertThat(read(new String(node.toJson(value), UTF_8), value.getClass()))
                .isEqualTo(value);
    }

    @Test
    void aFieldThatOnlyItsAnnotationWouldFindIsRefusedAndNotReadAsZero() {
        assertThatThrownBy(() -> read("{\"balance_cents\":5}", Renamed.class))
                .rootCause()
                .hasMessageContaining("there is no field cents");
        assertThatThrownBy(() -> read("{\"first_name\":\"Ann\"}", Snake.class))
                .rootCause()
                .hasMessageContaining("there is no field firstName");
    }

    @Test
    void whatAnOlderVersionLacksIsAsAtANode() {
        assertThat(read("{\"newer\":[{}]}", Grown.class))
                .isEqualTo(new Grown(0, null, List.of(), Map.of(), Optional.empty()));
    }

    @Test
    void aResultOfAnotherTypeIsRefused() {
        assertThatThrownBy(() -> read("[1]", Price.class)).hasMessageContaining("is not a");
        assertThatThrownBy(() -> read("{\"type\":\"Cash\"}", Payment.class)).hasMessageContaining("is not a");
        assertThatThrownBy(() -> read("{\"type\":\"Cash\"}", Card.class)).hasMessageContaining("is not a");
        assertThatThrownBy(() -> read("\"UP\"", Side.class)).hasMessageContaining("is not a");
    }

    /** Otherwise a retry from another JVM, where {@code Map.of} has another order, would be another call. */
    @Test
    void aSetOrMapWithNoOrderIsSentSortedAsInsideTheCluster() throws UnsupportedTypeException {
        var bags = new Bags(
                new HashMap<>(Map.of("ink", 2, "quill", 1, "paper", 9, "wax", 3)),
                new HashSet<>(List.of(100L, -3L, 17L, 9L)),
                new HashMap<>(Map.of(
                        new Pair(10, "a"), Set.of(Side.RIGHT, Side.LEFT),
                        new Pair(9, "b"), Set.of(),
                        new Pair(9, "a"), Set.of())));

        assertThat(Json.write(bags))
                .asString(UTF_8)
                .isEqualTo(new String(new Codecs().of(Bags.class).toJson(bags), UTF_8));
    }

    @Test
    void oneWithAnOrderKeepsIt() {
        Map<String, Set<Integer>> ranked = new LinkedHashMap<>();
        ranked.put("z", new LinkedHashSet<>(List.of(3, 1, 2)));
        ranked.put("a", Set.of());

        assertThat(Json.write(ranked)).asString(UTF_8).isEqualTo("{\"z\":[3,1,2],\"a\":[]}");
    }

    @Test
    void soDoesAViewOfOne() {
        assertThat(Json.write(new LinkedHashSet<>(List.of(2, 3, 1)).reversed()))
                .asString(UTF_8)
                .isEqualTo("[1,3,2]");
        assertThat(Json.write(Collections.unmodifiableSortedMap(new TreeMap<>(Map.of(1, 0, 2, 0)))
                        .reversed()))
                .asString(UTF_8)
                .isEqualTo("{\"2\":0,\"1\":0}");
        assertThat(Json.write(new CopyOnWriteArraySet<>(List.of(2, 1))))
                .asString(UTF_8)
                .isEqualTo("[2,1]");
    }

    private static Object read(String result, Class<?> type) {
        var answer =
                new Attempt.Answered(new Token(1, ""), Json.MAPPER.createObjectNode(), "{\"result\":" + result + "}");
        return Json.read(answer, Json.MAPPER.constructType(type)).result();
    }
}
