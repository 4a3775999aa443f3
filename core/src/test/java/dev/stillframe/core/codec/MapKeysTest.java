package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.codec.Samples.Circle;
import dev.stillframe.core.codec.Samples.Dot;
import dev.stillframe.core.codec.Samples.Shape;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node reads every key that it writes. */
class MapKeysTest {
    record Keyed(Map<String, List<Shape>> shapes, Map<Character, Integer> letters) {}

    private static final Codec CODEC = Samples.codec(Keyed.class);
    private static final List<String> PIECES = List.of("", "\ud83d", "\ude00", "\\", "ud83d", "é", "\"");

    @Test
    void withAnyHalvesOfPairs() {
        for (String first : PIECES) {
            for (String second : PIECES) {
                for (String third : PIECES) {
                    assertReadBack(first + second + third, 'a');
                }
            }
        }
        assertReadBack("a", '\ude00');
    }

    @Test
    void ofAnyLength() {
        assertReadBack("k".repeat(60_000), 'a');
        assertReadBack("é".repeat(60_000) + "\ud83d", 'a');
    }

    /** Jackson seeds its hash anew for each text. */
    @Test
    void howeverTheirHashesCollide() {
        Map<String, List<Shape>> numbered = IntStream.range(0, 10_000)
                .mapToObj("customer/eu-west/%09d"::formatted)
                .collect(Collectors.toMap(key -> key, _ -> List.of()));
        byte[] json = CODEC.toJson(new Keyed(new TreeMap<>(numbered), Map.of()));

        for (int i = 0; i < 40; i++) {
            assertThat(CODEC.toJson(CODEC.fromJson(json))).isEqualTo(json);
        }
    }

    @Test
    void butNotInTextThatIsNoUtf8() {
        byte[] json = "{\"letters\": {\"\\ud83d\": 1, \"?\": 2}}".getBytes(UTF_8);
        json[json.length - 7] = (byte) 0xff;

        assertThatThrownBy(() -> CODEC.fromJson(json)).isInstanceOf(BadValueException.class);
    }

    private static void assertReadBack(String key, char letter) {
        var value = new Keyed(Map.of(key, List.of(new Dot(), new Circle(2))), Map.of(letter, 1));

        assertThat(CODEC.fromJson(CODEC.toJson(value))).isEqualTo(value);
    }
}
