package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.module.SimpleDeserializers;
import com.fasterxml.jackson.databind.module.SimpleKeyDeserializers;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads records, sealed interfaces and enums as a node writes them. */
final class OwnTypeReaders extends SimpleDeserializers {
    @Override
    public @Nullable JsonDeserializer<?> findBeanDeserializer(
            JavaType type, DeserializationConfig config, BeanDescription bean) {
        if (type.isRecordType()) {
            return new RecordReader(type, config.getTypeFactory());
        }
        return Shapes.isFamily(type.getRawClass()) ? new FamilyReader(type) : null;
    }

    @Override
    public JsonDeserializer<?> findEnumDeserializer(Class<?> type, DeserializationConfig config, BeanDescription bean) {
        Constants constants = new Constants(type);
        return new JsonDeserializer<>() {
            @Override
            public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
                return constants.deserializeKey(in.getText(), context);
            }
        };
    }

    /** Reads the constants that are a map's keys. */
    static final class Keys extends SimpleKeyDeserializers {
        @Override
        public @Nullable KeyDeserializer findKeyDeserializer(
                JavaType type, DeserializationConfig config, BeanDescription bean) {
            return type.isEnumType() ? new Constants(type.getRawClass()) : null;
        }
    }

    private static final class Constants extends KeyDeserializer {
        private final Class<?> type;
        private final Map<String, Object> byName;

        Constants(Class<?> type) {
            this.type = type;
            this.byName = Arrays.stream(type.getEnumConstants())
                    .collect(Collectors.toMap(constant -> ((Enum<?>) constant).name(), constant -> constant));
        }

        @Override
        public Object deserializeKey(String name, DeserializationContext context) throws JsonMappingException {
            Object constant = byName.get(name);
            return constant != null ? constant : context.reportInputMismatch(type, "there is no constant %s", name);
        }
    }

    /** A node names the subtype first, so nothing has to be buffered, which would round a float twice. */
    private static final class FamilyReader extends JsonDeserializer<Object> {
        private final JavaType family;

        FamilyReader(JavaType family) {
            this.family = family;
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (!in.hasToken(JsonToken.START_OBJECT) || !Shapes.DISCRIMINATOR.equals(in.nextFieldName())) {
                return context.reportInputMismatch(family, "expected an object that begins with its type");
            }
            String name = in.nextTextValue();
            Class<?> member = Shapes.membersOf(family.getRawClass())
                    .filter(each -> each.getSimpleName().equals(name))
                    .findAny()
                    .orElseThrow(() -> JsonMappingException.from(in, "there is no subtype " + name));
            in.nextToken();
            return context.findRootValueDeserializer(context.constructSpecializedType(family, member))
                    .deserialize(in, context);
        }
    }
}
