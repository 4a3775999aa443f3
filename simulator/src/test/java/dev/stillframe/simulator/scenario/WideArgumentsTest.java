package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.codec.HeapAccount;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A full group decodes no more than it has room for, and still answers the reads that it used to. */
class WideArgumentsTest {
    private static final byte[] JAR = TestJars.service("""
            record Item(String a, String b, String c, String d, String e, String f, String g, String h, String i, String j) {}
            record Day(List<Integer> minutes) {}
            static final Table<Integer, Day> DAYS = Table.of("days", Integer.class, Day.class);
            static final Table<Long, String> TEXTS = Table.of("texts", Long.class, String.class);

            @Exposed public static void fill(Update cx) { for (int i = 0; i < 200; i++) { cx.put(TEXTS, cx.newId(), "x".repeat(10_000)); } }
            @Exposed public static int write(Update cx, List<Item> items) { return items.size(); }
            @Exposed public static int read(Read cx, List<Item> items) { return items.size(); }
            @Exposed public static void open(Update cx) { cx.put(DAYS, 0, new Day(Collections.nCopies(1000, 200))); }
            @Exposed public static int sum(Read cx, int days) {
                int sum = 0;
                for (int i = 0; i < days; i++) { sum += cx.get(DAYS, 0).get().minutes().get(0); }
                return sum;
            }
            """);

    private final Stage stage = Stage.cramped(JAR, 1, 128);

    @Test
    void anUpdateIsRefusedOnlyIfItsArgumentHasNoRoom() {
        assertThat(stage.update(0, "shop.write", items(250_000)).outcome()).isEqualTo("250000");
        fill();

        Stage.Reply refused = stage.update(0, "shop.write", items(250_000));
        assertThat(refused.code()).isEqualTo("overloaded");
        assertThat(refused.message()).contains("once decoded");
        assertThat(stage.update(0, "shop.write", items(100_000)).outcome()).isEqualTo("100000");
    }

    @Test
    void aReadIsStoppedInTheMiddleOfItsArgument() {
        long before = HeapAccount.builtOnThisThread();

        assertThat(stage.readWithin(5_000, 0, "shop.read", items(600_000)).message())
                .contains("reads may hold");
        assertThat(HeapAccount.builtOnThisThread() - before).isBetween(10L << 20, 27L << 20);
        assertThat(stage.readWithin(5_000, 0, "shop.read", items(200_000)).outcome())
                .isEqualTo("200000");
    }

    @Test
    void aFullGroupAnswersTheReadThatItAnsweredBefore() {
        stage.update(0, "shop.open", "{}").result();
        assertThat(stage.readWithin(5_000, 0, "shop.sum", 650).outcome()).isEqualTo("130000");
        fill();

        assertThat(stage.readWithin(5_000, 0, "shop.sum", 650).outcome()).isEqualTo("130000");
    }

    /** Each takes 3 bytes of JSON, and 104 of the heap. */
    private static String items(int count) {
        return "[" + String.join(",", Collections.nCopies(count, "{}")) + "]";
    }

    private void fill() {
        assertThat(IntStream.range(0, 100)
                        .mapToObj(_ -> stage.update(0, "shop.fill", "{}"))
                        .filter(reply -> !reply.code().equals("ok"))
                        .findFirst()
                        .orElseThrow()
                        .message())
                .contains("limit of data");
        stage.runFor(15_000);
    }
}
