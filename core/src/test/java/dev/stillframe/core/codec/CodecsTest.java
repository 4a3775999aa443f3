package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.codec.Samples.Pair;
import dev.stillframe.core.codec.Samples.Shape;
import java.io.IOException;
import java.io.StringWriter;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodecsTest {
    record Inner(Outer outer, int[] counts) {}

    record Outer(List<Inner> inners) {}

    record Concrete(HashMap<String, String> map) {}

    record Zoned(ZonedDateTime at) {}

    record Anything(List<?> items) {}

    record Doubles(Set<Double> members) {}

    record Knot(Set<Knot> members) {}

    record Twice(Optional<Optional<String>> value) {}

    record Nest<T>(Nest<List<T>> next) {}

    record Nested(Nest<String> nest) {}

    sealed interface Typed {}

    record Clash(String type) implements Typed {}

    sealed interface Mixed {}

    enum Constant implements Mixed {
        ONE
    }

    record Generic(Pair<Samples.Colour, List<? extends Shape>> pair, long count) {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Outer    | int[] (at Outer.inners.counts) is not supported: declare it as a List
            Concrete | java.util.HashMap (at Concrete.map) is not supported: declare it as a Map
            Zoned    | java.time.ZonedDateTime (at Zoned.at) is not supported: use Instant
            Anything | java.lang.Object (at Anything.items) is not supported: use a record
            Doubles  | java.lang.Double as a key or a set's member (at Doubles.members) is not supported
            Knot     | Knot as a key or a set's member (at Knot.members) is not supported
            Twice    | put the inner Optional in a record
            Nest     | the raw type
            Nested   | a type may name 32 classes at most
            Typed    | rename its field "type"
            Mixed    | a sealed interface may permit only records
            """)
    void aRefusalSaysWhatWhereAndWhatInstead(String name, String message) throws ClassNotFoundException {
        Class<?> type = Class.forName(getClass().getName() + "$" + name);
        Codecs codecs = new Codecs();
        // Asking twice shows that the first refusal left nothing half-built in the cache.
        for (int i = 0; i < 2; i++) {
            assertThatThrownBy(() -> codecs.of(type))
                    .isInstanceOf(UnsupportedTypeException.class)
                    .hasMessageContaining(message);
        }
    }

    @Test
    void aTypeHasOneCodec() throws UnsupportedTypeException {
        Codecs codecs = new Codecs();
        assertThat(codecs.of(Generic.class)).isSameAs(codecs.of(Generic.class));
    }

    @Test
    void schemasReferToEachRecordByOneName() throws IOException {
        Schemas schemas = new Schemas();
        StringWriter text = new StringWriter();
        try (JsonGenerator out = new JsonFactory().createGenerator(text)) {
            Samples.codec(Generic.class).writeSchema(out, schemas);
            schemas.writeDefinitions(out);
        }
        String json = text.toString().replace("#/components/schemas/", "").replace('"', '\'');
        assertThat(json)
                .startsWith("{'$ref':'Generic'} {'Generic':{'type':'object','properties':{")
                .contains("'pair':{'anyOf':[{'$ref':'Pair_Colour_List_Shape'},{'type':'null'}]}")
                .contains("'count':{'type':'integer','format':'int64'}},'required':['count']")
                .contains("{'type':'string','enum':['RED','GREEN','BLUE']}")
                .contains("{'oneOf':[{'$ref':'Circle'},{'$ref':'Dot'},{'$ref':'Group'}]}")
                .containsOnlyOnce("'Group':{'type':'object','properties':{'type':{'const':'Group'}");
    }

    @Test
    void theSchemaOfAFloatAllowsTheNamesThatItIsPrintedAs() throws IOException, UnsupportedTypeException {
        StringWriter text = new StringWriter();
        try (JsonGenerator out = new JsonFactory().createGenerator(text)) {
            new Codecs().of(double.class).writeSchema(out, new Schemas());
        }
        assertThat(text.toString().replace('"', '\''))
                .isEqualTo("{'anyOf':[{'type':'number','format':'double'},{'enum':['NaN','Infinity','-Infinity']}]}");
    }

    @Test
    void everyNanIsStoredAlikeButInABlockOfVersion1() throws UnsupportedTypeException {
        Codec codec = new Codecs().of(Double.class);
        double negative = Double.longBitsToDouble(0xFFF8_0000_0000_0000L);
        assertThat(codec.toBytes(negative)).isEqualTo(codec.toBytes(Double.NaN));
        assertThat(Version1.replay(() -> codec.toBytes(negative))).containsExactly(4, 0, 0xF8, 0xFF);
    }
}
