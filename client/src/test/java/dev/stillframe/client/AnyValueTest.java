package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.codec.AnyValues;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a service accepts, the client sends and reads back, by itself or inside a record. */
class AnyValueTest {
    static RecordComponent[] types() {
        return AnyValues.Kinds.class.getRecordComponents();
    }

    @ParameterizedTest
    @MethodSource("types")
    void travelsBothWays(RecordComponent kind) throws UnsupportedTypeException {
        Codec node = new Codecs().of(kind.getGenericType());
        AnyValues values = new AnyValues(new Random(1));
        for (int i = 0; i < 200; i++) {
            Object value = values.of(kind.getGenericType());
            String json = new String(node.toJson(value), StandardCharsets.UTF_8);
            var answer =
                    new Attempt.Answered(new Token(1, ""), Json.MAPPER.createObjectNode(), "{\"result\":" + json + "}");

            Object readBack = Json.read(answer, Json.MAPPER.constructType(kind.getGenericType()))
                    .result();

            assertThat(node.toJson(node.fromJson(Json.write(value))))
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo(json);
            assertThat(node.toJson(readBack)).asString(StandardCharsets.UTF_8).isEqualTo(json);
        }
    }
}
