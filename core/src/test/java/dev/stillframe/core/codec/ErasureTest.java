package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A field that a version lacks is found, named and erased wherever its record lies, and nothing else is touched. */
@SuppressWarnings("SameNameButDifferent") // They are versions of the same types.
class ErasureTest {
    interface Wide {
        record Line(String sku, int off) {}

        record Box<T>(T item, T spare) {}

        record Tag(int id, int off) {}

        record Cart(
                int off,
                Line best,
                Optional<Line> gift,
                Map<String, List<Line>> saved,
                List<Line> lines,
                Pay pay,
                Box<Line> box,
                Set<Tag> tags,
                Cart earlier) {}

        sealed interface Pay {}

        record Card(Line fee, String holder) implements Pay {}

        record Cash() implements Pay {}
    }

    interface Narrow {
        record Line(String sku) {}

        record Box<T>(T item) {}

        record Tag(int id) {}

        record Cart(
                int off,
                Line best,
                Optional<Line> gift,
                Map<String, List<Line>> saved,
                List<Line> lines,
                Pay pay,
                Box<Line> box,
                Set<Tag> tags,
                Cart earlier) {}

        sealed interface Pay {}

        record Card(Line fee) implements Pay {}

        record Cash() implements Pay {}
    }

    record Item(String sku, int off) {}

    record Basket(List<Item> lines) {}

    record Trolley(int off) {}

    private final Codecs codecs = new Codecs();
    private final Codec wide = codecs.of(Wide.Cart.class);
    private final Codec narrow = codecs.of(Narrow.Cart.class);
    private final FormerFields former = new FormerFields();

    ErasureTest() throws UnsupportedTypeException {
        former.add(narrow, List.of(TypeShape.of(wide)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Line.off    | 'best':{'sku':'a','off':#}                                     | 5           | 0
            Line.off    | 'gift':{'off':#}                                               | 5           | 0
            Line.off    | 'saved':{'x':[],'y':[null,{'sku':'b','off':#}],'z':null}       | 5           | 0
            Line.off    | 'lines':[{'sku':'a','off':0},{'sku':'b','off':#}]              | 5           | 0
            Line.off    | 'pay':{'type':'Card','fee':{'off':#}}                          | 5           | 0
            Line.off    | 'box':{'item':{'off':#}}                                       | 5           | 0
            Line.off    | 'earlier':{'off':3,'pay':{'type':'Cash'},'lines':[{'off':#}]}  | 5           | 0
            Card.holder | 'pay':{'type':'Card','holder':#}                               | ''          | null
            Box.spare   | 'box':{'spare':#}                                              | {'off':5}   | null
            """)
    void aFieldIsFoundAndErasedAtAnyDepth(String name, String part, String value, String absent) {
        byte[] holding = stored("{'off':7," + part.replace("#", value) + "}");
        byte[] empty = stored("{'off':7," + part.replace("#", absent) + "}");

        assertThat(former.lackedIn(narrow, holding)).containsExactly(new FormerFields.Lacked(name, null));
        assertThat(StoredFields.holdsUnknown(narrow, empty)).isFalse();
        assertThat(erasure(name).strip(holding)).isEqualTo(empty);
        assertThat(erasure(name).strip(empty)).isSameAs(empty);
    }

    @Test
    void aLeftRecordKeepsAFieldThatAClassWithNoNameOnRecordMayHaveStored() throws UnsupportedTypeException {
        former.addRunning(narrow, wide);
        TypeShape line = TypeShape.of(codecs.of(Wide.Line.class));
        var named = new Encoder();
        TypeShape.of(codecs.of(Item.class)).write(named);
        // Cluster version 4 wrote only the nodes, which now follow a zero.
        List<TypeShape> shapes = List.of(line, TypeShape.read(new Decoder(named.buffer(), 1, named.size() - 1)));
        byte[] item = codecs.of(Item.class).toBytes(new Item("a", 5));

        assertThat(former.erasureFromLeft(List.of(line), "Line.off")).isNotNull();
        assertThat(former.erasureFromLeft(shapes, "Line.off")).isNull();
        assertThat(former.searches(null, shapes, "Line.off")).anyMatch(search -> search.isHeldIn(item));
    }

    @Test
    void aLengthThatNeededTwoBytesShrinksToOne() {
        String cart = "{'off':0,'pay':{'type':'Card','holder':%s}}";
        assertThat(erasure("Card.holder").strip(stored(cart.formatted("'" + "x".repeat(300) + "'"))))
                .isEqualTo(stored(cart.formatted("null")));
    }

    @Test
    void aFieldOfAKeyIsFoundAndNeverErased() {
        byte[] tagged = stored("{'off':0,'tags':[{'id':1,'off':1},{'id':1,'off':2}]}");

        assertThat(former.lackedIn(narrow, tagged))
                .containsExactly(new FormerFields.Lacked("Tag.off", "the fields of a key cannot change"));
        assertThat(erasure("Tag.off").strip(tagged)).isSameAs(tagged);
    }

    @Test
    void oneWhoseNameIsNotOnRecordGoesByItsTag() {
        var unaware = new FormerFields();
        byte[] holding = stored("{'off':7,'best':{'off':5}}");
        String name = unaware.lackedIn(narrow, holding).getFirst().name();

        assertThat(name).matches("Line\\.0x[0-9a-f]{6}");
        assertThat(unaware.erasure(narrow, "Line.off")).isNull();
        assertThat(unaware.erasure(narrow, name).strip(holding)).isEqualTo(stored("{'off':7,'best':{'off':0}}"));
    }

    @Test
    void anErasureEndsWhenItsPlaceHasTheFieldAgainWhateverTheClassesAreCalled() throws UnsupportedTypeException {
        Erasure erasure = erasure("Line.off");

        assertThat(erasure.isEndedBy(narrow)).isFalse();
        assertThat(erasure.isEndedBy(codecs.of(Trolley.class))).isFalse();
        assertThat(erasure.isEndedBy(codecs.of(Basket.class))).isTrue();
        assertThat(erasure.isEndedBy(codecs.of(String.class))).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            off           | name a record and one of its fields
            a.Line.off    | name a record and one of its fields
            ''            | name a record and one of its fields
            Lime.off      | has a record named Lime
            Cart.off      | still has that field
            """)
    void aWrongNameIsExplained(String name, String reason) {
        assertThat(FormerFields.whyNotErasable(name, List.of(narrow))).contains(reason);
    }

    /** As a group reads it from its state. */
    private Erasure erasure(String name) {
        var out = new Encoder();
        former.erasure(narrow, name).write(out);
        return Erasure.read(new Decoder(out.toBytes()));
    }

    private byte[] stored(String json) {
        return wide.toBytes(wide.fromJson(json.replace('\'', '"').getBytes(UTF_8)));
    }
}
