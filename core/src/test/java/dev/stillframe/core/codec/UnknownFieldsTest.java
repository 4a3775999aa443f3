package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An old version rewrites what a new one stored. */
@SuppressWarnings("SameNameButDifferent") // They are two versions of the same types.
class UnknownFieldsTest {
    interface Old {
        record Line(String sku, int count) {}

        record Cart(int visits, Line best, Optional<Line> gift, Map<String, Line> saved, List<Line> lines, Pay pay) {}

        sealed interface Pay {}

        record Card(int uses) implements Pay {}

        record Cash() implements Pay {}
    }

    interface New {
        record Line(String sku, int count, int off) {}

        record Cart(
                int visits,
                int credit,
                Line best,
                Optional<Line> gift,
                Map<String, Line> saved,
                List<Line> lines,
                Pay pay) {}

        sealed interface Pay {}

        record Card(int uses, String holder) implements Pay {}

        record Cash() implements Pay {}
    }

    private final Codecs codecs = new Codecs();
    private final Codec oldCart = codecs.of(Old.Cart.class);
    private final Codec newCart = codecs.of(New.Cart.class);
    private final UnknownFields run = new UnknownFields();

    UnknownFieldsTest() throws UnsupportedTypeException {}

    @Test
    void aRecordThatIsMadeAnewKeepsWhatItsPlaceHadAtEveryDepth() {
        String cart = """
                {'visits':#,'credit':500,'best':{'sku':'a','count':#,'off':1},'gift':{'sku':'b','count':#,'off':2},
                 'saved':{'x':{'sku':'c','count':#,'off':3},'y':{'sku':'d','count':#,'off':4}},
                 'lines':[{'sku':'e','count':1,'off':5}],'pay':{'type':'Card','uses':#,'holder':'Ann'}}""";
        Object written = oldCart.fromBytes(stored(cart.replace("#", "7")));
        var restored = run.restore(oldCart, written, oldCart.toBytes(written), stored(cart.replace("#", "0")), null);
        assertThat(restored).isEqualTo(stored(cart.replace("#", "7")));
    }

    @Test
    void rowsThatAreSwappedTakeTheirOwnAlong() {
        byte[] rich = stored("{'visits':1,'credit':500}");
        byte[] poor = stored("{'visits':1,'credit':0}");
        Old.Cart first = read(rich);
        Old.Cart second = read(poor);
        assertThat(run.restore(oldCart, second, oldCart.toBytes(second), rich, null))
                .isEqualTo(poor);
        assertThat(run.restore(oldCart, first, oldCart.toBytes(first), poor, null))
                .isEqualTo(rich);
    }

    @Test
    void aMessageFromAVersionWithoutTheFieldDoesNotClearIt() {
        byte[] message = stored("{'visits':2,'credit':0}");
        Object sent = oldCart.fromBytes(message);
        run.note(oldCart, sent, message, UnknownFields.Source.MADE);
        assertThat(run.restore(oldCart, sent, message, stored("{'visits':1,'credit':500}"), null))
                .isEqualTo(stored("{'visits':2,'credit':500}"));
    }

    @Test
    void ofTwoItemsThatLookAlikeTheOneThatStaysKeepsItsOwn() {
        assertThat(rewrite("a11 a12", lines -> lines.subList(1, 2))).isEqualTo("a12");
    }

    /** An item is its sku, its count and, where the new version has it, its discount. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a11 b12 c13 | c1 a1 b1    | c13 a11 b12
            a11 b12     | a1 b1 c1    | a11 b12 c10
            a11 a12     | a1 a1       | a11 a12
            a10 b12     | b1          | b12
            a11 a12     | a1 a1 b1    | doubt
            a11 b12 c13 | b1 c1 d1    | doubt
            a11 b12 c13 | a1 b5 c1    | doubt
            a19 b24 c32 | b1 c2 d3    | doubt
            a10 a22     | a2 a3       | doubt
            a11 b12     | c1 b1       | doubt
            a11 b12     | b1 a5       | doubt
            a11 b22     | b1 a2       | doubt
            """)
    void itemsAreToldApartOrElseSaidToBeInDoubt(String before, String written, String after) {
        assertThat(rewrite(before, _ -> {
                    List<Old.Line> lines = new ArrayList<>();
                    for (String item : written.split(" ", -1)) {
                        lines.add(new Old.Line(item.substring(0, 1), item.charAt(1) - '0'));
                    }
                    return lines;
                }))
                .isEqualTo(after);
    }

    @Test
    void aRowThatCannotBeReadCanBeOverwritten() {
        Object cart = oldCart.fromBytes(stored("{'visits':1,'credit':0}"));
        byte[] bytes = oldCart.toBytes(cart);
        assertThat(run.restore(oldCart, cart, bytes, new byte[] {9, 9}, null)).isEqualTo(bytes);
    }

    private String rewrite(String items, UnaryOperator<List<Old.Line>> change) {
        String lines = items.replaceAll("(\\w)(\\d)(\\d)", "{'sku':'$1','count':$2,'off':$3}");
        byte[] row = stored("{'visits':0,'credit':0,'lines':[" + lines.replace(' ', ',') + "]}");
        var cart = new Old.Cart(
                0, null, Optional.empty(), Map.of(), change.apply(read(row).lines()), null);
        var hidden = new HiddenValues();
        byte[] restored = run.restore(oldCart, cart, oldCart.toBytes(cart), row, hidden);
        hidden.take(oldCart, row);
        hidden.leave(oldCart, restored);
        List<String> after = ((New.Cart) newCart.fromBytes(restored))
                .lines().stream()
                        .map(line -> line.sku() + line.count() + line.off())
                        .toList();
        return hidden.doubtfulTags().isEmpty() ? String.join(" ", after) : "doubt";
    }

    record Filled(String unit) {
        static final AtomicInteger MADE = new AtomicInteger();

        Filled {
            MADE.incrementAndGet();
            unit = unit == null ? "each" : unit;
        }
    }

    record Order(List<Filled> lines) {}

    record Written(List<New.Card> lines) {}

    @Test
    void aRowThatReadingChangedIsReadAgainOnlyIfAPartOfItIsPut() throws UnsupportedTypeException {
        Codec order = codecs.of(Order.class);
        byte[] row = codecs.of(Written.class).toBytes(new Written(List.of(new New.Card(1, "a"))));
        Object last = null;
        for (int read = 0; read < 100; read++) {
            last = order.fromBytes(row);
            run.note(order, last, row, UnknownFields.Source.ROW);
        }
        int before = Filled.MADE.get();

        byte[] restored = run.restore(order, last, order.toBytes(last), null, null);

        assertThat(Filled.MADE.get() - before).isLessThan(10);
        assertThat(((Written) codecs.of(Written.class).fromBytes(restored)).lines())
                .containsExactly(new New.Card(1, "a"));
    }

    record Shelf(List<Order> orders, Filled label) {}

    record WrittenShelf(List<Order> orders, New.Card label) {}

    @Test
    void norAreItsPartsThatReadingLeftAsTheyWere() throws UnsupportedTypeException {
        Codec shelf = codecs.of(Shelf.class);
        var orders = List.of(new Order(Collections.nCopies(100, new Filled("box"))));
        byte[] row = codecs.of(WrittenShelf.class).toBytes(new WrittenShelf(orders, new New.Card(1, "a")));
        Object read = shelf.fromBytes(row);
        run.note(shelf, read, row, UnknownFields.Source.ROW);
        int before = Filled.MADE.get();

        run.restore(shelf, read, shelf.toBytes(read), null, null);

        assertThat(Filled.MADE.get() - before).isLessThan(10);
    }

    private Old.Cart read(byte[] row) {
        var cart = (Old.Cart) oldCart.fromBytes(row);
        run.note(oldCart, cart, row, UnknownFields.Source.ROW);
        return cart;
    }

    private byte[] stored(String json) {
        return newCart.toBytes(newCart.fromJson(json.replace('\'', '"').getBytes(UTF_8)));
    }
}
