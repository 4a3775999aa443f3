package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.YearMonth;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node takes only the texts whose value it can keep. */
class ExactTextsTest {
    record Kinds(
            UUID id,
            Instant instant,
            LocalDate date,
            LocalTime time,
            LocalDateTime local,
            OffsetDateTime offset,
            YearMonth month,
            Duration duration,
            Period period,
            float single,
            double precise,
            BigDecimal decimal,
            byte[] bytes,
            char letter,
            String text,
            Set<Instant> instants,
            Map<Long, Integer> byNumber,
            Map<UUID, Integer> byId) {}

    private final Codec kinds;

    ExactTextsTest() throws UnsupportedTypeException {
        kinds = new Codecs().of(Kinds.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id       | "0c4e5f0a7-d1b-4c52-9a36-51e8b2d7f940"
            id       | "+c4e5f0a-7d1b-4c52-9a36-51e8b2d7f940"
            id       | "\uFF10c4e5f0a-7d1b-4c52-9a36-51e8b2d7f940"
            byId     | {"0c4e5f0a-7d1b4-c52-9a36-51e8b2d7f940": 1}
            instant  | "2016-12-31T23:59:60Z"
            instant  | "2016-12-31T23:59:60.5+01:00"
            instant  | "2027-01-31T24:00:00Z"
            single   | 16777217
            single   | 131072.01
            single   | 3.141592653589793
            single   | 1e-50
            precise  | 9007199254740993
            precise  | 9007199254740993.0
            precise  | 1234567890.123456789012
            precise  | 1e-400
            precise  | 3e-324
            precise  | -1e-99999999999
            bytes    | "/x=="
            bytes    | "AAAA/wB"
            byNumber | {"007": 1}
            byNumber | {"+7": 1}
            byNumber | {"-0": 1}
            byNumber | {"\u0667": 1}
            """)
    void aTextThatOnceBecameAnotherValueIsRefused(String field, String json) {
        assertThatThrownBy(() -> echo(field, json)).isInstanceOf(BadValueException.class);
        assertThat(Version5.rerun(() -> echo(field, json))).isNotEqualTo(json);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id       | "1-1-1-1-1"
            instant  | "2027-02-30T09:30:00Z"
            instant  | "2027-01-31T09:30:00.0000000001Z"
            date     | "2027-02-29"
            date     | "2027-01-31T09:30:00"
            time     | "24:00:00"
            time     | "23:59:60"
            local    | "2027-01-31T09:30:00Z"
            local    | "2027-01-31T24:00:00"
            offset   | "2016-12-31T23:59:60Z"
            month    | "2027-13"
            duration | "PT0.0000000001S"
            duration | "P1M"
            period   | "P1DT1H"
            period   | "P400000000W"
            single   | 1e39
            letter   | "\uD83D\uDE00"
            instants | ["2027-01-31T09:30:00Z", "2027-01-31T10:30:00+01:00"]
            byNumber | {"7": 1, "7": 2}
            byNumber | {"7": 1.0}
            """)
    void soIsOneThatNamesNoValue(String field, String json) {
        assertThatThrownBy(() -> echo(field, json)).isInstanceOf(BadValueException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id       | "0C4E5F0A-7D1B-4C52-9A36-51E8B2D7F940" | "0c4e5f0a-7d1b-4c52-9a36-51e8b2d7f940"
            instant  | "2024-01-24T10:24:24+01:00"            | "2024-01-24T09:24:24Z"
            single   | 0.10000000149011612                    | 0.1
            single   | 0.10000000000000001                    | 0.1
            single   | 1e-45                                  | 1.4E-45
            precise  | 0.10000000000000001                    | 0.1
            precise  | 1152921504606847000                    | 1.152921504606847E18
            precise  | 5e-324                                 | 4.9E-324
            precise  | -0                                     | -0.0
            precise  | 0.000000000000000000000e-99999999999   | 0.0
            precise  | 19.900000000000000000000               | 19.9
            decimal  | 4.9E-324                               | 4.9e-324
            decimal  | 1.0E+400                               | 1.0E+400
            bytes    | "AAAA/wA"                              | "AAAA/wA="
            byNumber | {"-7": 1}                              | {"-7":1}
            """)
    void anotherSpellingOfAValueIsTaken(String field, String json, String printed) {
        assertThat(echo(field, json)).isEqualTo(printed);
    }

    @ParameterizedTest
    @ValueSource(strings = {"c0af", "e080af", "f08080af", "f4908080", "eda080", "e9", "e282"})
    void bytesThatAreNotUtf8AreRefused(String hex) {
        Codec text = codecOf("text");
        String euros = "e282ac".repeat(300);

        assertThat(text.fromJson(HexFormat.of().parseHex("22" + euros + "22"))).isEqualTo("\u20AC".repeat(300));
        assertThatThrownBy(() -> text.fromJson(HexFormat.of().parseHex("22" + euros + hex + "22")))
                .hasMessageContaining("not UTF-8");
    }

    @Test
    void everyWayToPrintAFloatOrADoubleIsTaken() {
        var random = new Random(1);
        for (int i = 0; i < 3_000; i++) {
            double precise = i % 3 == 0 ? Math.scalb(1.0, i / 3 - 500) : Double.longBitsToDouble(random.nextLong());
            float single = Float.intBitsToFloat(random.nextInt());
            if (Double.isFinite(precise) && Float.isFinite(single)) {
                var digits = new MathContext(17 + random.nextInt(9));
                assertReadAs(precise, "precise", new BigDecimal(precise, digits));
                assertReadAs(precise, "precise", BigDecimal.valueOf(precise).stripTrailingZeros());
                assertReadAs(single, "single", new BigDecimal(single, new MathContext(9)));
                assertReadAs(single, "single", BigDecimal.valueOf(single));
                assertReadAs(single, "single", new BigDecimal(Double.parseDouble(Float.toString(single)), digits));
            }
        }
    }

    @Test
    void aLongIsTakenAsADoubleOnlyIfItCanBeHadBack() {
        var random = new Random(1);
        for (int i = 0; i < 3_000; i++) {
            long odd = (random.nextLong(1L << 53, Long.MAX_VALUE / 10) * 10) + 1;

            assertThatThrownBy(() -> echo("precise", "" + odd)).hasMessageContaining("would round");
        }
    }

    private void assertReadAs(Object value, String field, BigDecimal text) {
        assertThat(codecOf(field).fromJson(text.toString().getBytes(UTF_8))).isEqualTo(value);
    }

    private String echo(String field, String json) {
        Codec codec = codecOf(field);
        return new String(codec.toJson(codec.fromJson(json.getBytes(UTF_8))), UTF_8);
    }

    private Codec codecOf(String field) {
        return kinds.parts().get(kinds.fieldNames().indexOf(field));
    }
}
