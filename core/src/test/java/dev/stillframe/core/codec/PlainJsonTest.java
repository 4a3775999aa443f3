package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Supplier;
import net.jqwik.api.Example;

/** The parser is the oracle. */
class PlainJsonTest {
    record Visit(Integer user, int item, long large, Byte tiny, Boolean flag, String name, List<String> more) {
        Visit {
            if (item == 7) {
                throw new IllegalArgumentException("not seven");
            }
        }
    }

    private static final RecordCodec CODEC = (RecordCodec) Samples.codec(Visit.class);
    private static final List<String> ODD = List.of(
            "null",
            "true",
            "false",
            "-0",
            "00",
            "01",
            "-",
            "1.5",
            "1e3",
            "128",
            "2147483648",
            "9223372036854775808",
            "\"\"",
            "\"a\\n\"",
            "\"é\"",
            "\"}\"",
            "\"",
            "nul",
            "truer",
            "[]",
            "{}",
            " 1",
            "");

    @Example
    void anOrdinaryArgumentIsPlain() {
        byte[] json = Samples.utf8("{\"user\":null,\"item\":-5,\"large\":0,\"flag\":true,\"name\":\"a b\"}");
        assertThat(CODEC.parsePlain(json, KeptKey.NONE))
                .isEqualTo(new Visit(null, -5, 0, null, true, "a b", List.of()));
    }

    @Example
    void anyTextGivesWhatTheParserMakesOfIt() {
        new Random(1).longs(3000).forEach(PlainJsonTest::compare);
    }

    private static void compare(long seed) {
        var random = new Random(seed);
        var samples = new Samples(seed);
        var text = new StringJoiner(",", "{", "}");
        for (String field : CODEC.fieldNames()) {
            Object usual = switch (field) {
                case "user" -> (int) samples.number();
                case "large" -> samples.number();
                case "flag" -> random.nextBoolean();
                case "name" -> "\"" + "n".repeat(random.nextInt(9)) + "\"";
                case "more" -> "[]";
                default -> random.nextInt(-9, 9);
            };
            if (random.nextInt(10) >= (field.equals("more") ? 9 : 1)) {
                text.add(
                        "\"" + field + "\":" + (random.nextInt(12) == 0 ? ODD.get(random.nextInt(ODD.size())) : usual));
            }
        }
        byte[] intact = Samples.utf8(text.toString());
        for (byte[] json : List.of(intact, samples.damage(intact), samples.damage(intact))) {
            assertThat(outcomeOf(() -> CODEC.fromJson(json)))
                    .isEqualTo(outcomeOf(() -> JsonInput.read(json, CODEC, KeptKey.NONE)));
        }
    }

    private static String outcomeOf(Supplier<Object> parse) {
        long before = HeapAccount.builtOnThisThread();
        try {
            return parse.get() + " in " + (HeapAccount.builtOnThisThread() - before);
        } catch (BadValueException e) {
            return e.getMessage();
        }
    }
}
