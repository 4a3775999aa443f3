package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import dev.stillframe.core.codec.Samples.Everything;
import dev.stillframe.core.runtime.call.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Jackson is the oracle. */
class JsonOutputTest {
    private static final Codec ROWS = Samples.codec(Rows.class);
    private static final String AWKWARD = "\"\\/?\0\b\t\n\f\r\037 \177\u0080\u00ff\u0122\u07ff\u0800\ud83d\ude00\uffff";

    @Property(seed = "1", tries = 2000)
    void aStringIsEscapedAsJacksonEscapesIt(@ForAll long seed) {
        var random = new Random(seed);
        char[] letters = new char[random.nextInt(random.nextInt(50) == 0 ? 70_000 : 70)];
        int rarity = 1 << random.nextInt(18);
        for (int i = 0; i < letters.length; i++) {
            letters[i] = random.nextInt(rarity) == 0
                    ? AWKWARD.charAt(random.nextInt(AWKWARD.length()))
                    : (char) random.nextInt('a', 'z');
        }
        String text = new String(letters);
        Codec codec = Samples.codec(String.class);
        byte[] expected = Json.value(out -> out.writeString(text));

        assertThat(codec.toJsonWithin(text, expected.length)).isEqualTo(expected);
        assertThat(codec.toJsonWithin(text, expected.length - 1)).isNull();
    }

    @Property(seed = "2", tries = 300)
    void aValueIsWrittenAsJacksonWouldWriteItsTokens(@ForAll long seed) {
        byte[] json = Samples.codec(Everything.class).toJson(new Samples(seed).everything());
        assertThat(json).isEqualTo(Json.value(out -> {
            try (JsonParser in = JsonInput.FACTORY.createParser(json)) {
                while (in.nextToken() != null) {
                    if (in.currentToken().isNumeric()) {
                        out.writeNumber(in.getText());
                    } else {
                        out.copyCurrentEvent(in);
                    }
                }
            }
        }));
    }

    @Example
    void everyNumberHasItsOwnDigits() {
        byte[] into = new byte[Digits.MOST_BYTES];
        LongStream.concat(
                        LongStream.iterate(
                                -20, number -> number < 200_000_000, number -> number + 1 + Math.abs(number) / 1000),
                        LongStream.of(99_999_999, 100_000_000, Long.MAX_VALUE, Long.MIN_VALUE))
                .forEach(number -> {
                    assertThat(new String(into, 0, Digits.write(number, into, 0), US_ASCII))
                            .isEqualTo(Long.toString(number));
                    assertThat(new String(into, 0, Digits.writeAny(number, into, 0), US_ASCII))
                            .isEqualTo(Long.toString(number));
                });
    }

    record Row(
            long aNameThatIsLongerThanTwoWords,
            boolean flag,
            String text,
            List<Integer> numbers,
            Samples.Serial inner) {}

    record Rows(String first, List<Row> rows) {}

    @Property(seed = "4", tries = 200)
    void recordsAreWholeWhereverTheBufferEnds(@ForAll long seed) {
        var random = new Random(seed);
        String first = "x".repeat(random.nextInt(28_000, 33_000));
        List<Row> rows = new ArrayList<>();
        var expected = new StringJoiner(",", "{\"first\":\"" + first + "\",\"rows\":[", "]}");
        for (int i = 0; i < 8; i++) {
            var row = new Row(
                    random.nextLong(),
                    random.nextBoolean(),
                    "t".repeat(random.nextInt(1100)),
                    random.ints(random.nextInt(100)).boxed().toList(),
                    random.nextBoolean() ? null : new Samples.Serial(i));
            rows.add(row);
            expected.add(
                    "{\"aNameThatIsLongerThanTwoWords\":%d,\"flag\":%b,\"text\":\"%s\",\"numbers\":%s,\"inner\":%s}"
                            .formatted(
                                    row.aNameThatIsLongerThanTwoWords(),
                                    row.flag(),
                                    row.text(),
                                    row.numbers().toString().replace(" ", ""),
                                    row.inner() == null ? null : "{\"value\":" + i + "}"));
        }
        assertThat(new String(ROWS.toJson(new Rows(first, rows)), US_ASCII)).isEqualTo(expected.toString());
    }

    @Property(seed = "3", tries = 2000)
    void anInstantHasItsOwnText(@ForAll long seed) {
        var random = new Random(seed);
        int nanos = random.nextInt(1_000_000_000);
        var instant = Instant.ofEpochSecond(
                (random.nextLong() >> random.nextInt(20, 64)) * 30,
                nanos - nanos % (int) Math.pow(1000, random.nextInt(4)));
        assertThat(Samples.codec(Instant.class).toJson(instant))
                .isEqualTo(Json.value(out -> out.writeString(instant.toString())));
    }
}
