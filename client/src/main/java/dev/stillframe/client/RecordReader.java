package dev.stillframe.client;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a record by the names of its fields. A newer version of the application may have more, and an older one fewer. */
final class RecordReader extends JsonDeserializer<Object> {
    private final JavaType type;
    private final boolean variant;
    private final List<Field> fields;
    private final List<String> names;
    private final List<JavaType> types;

    /** Found at their first use, since a record may hold itself. Threads that race find equal ones. */
    private final AtomicReferenceArray<JsonDeserializer<Object>> readers;

    private volatile @Nullable Constructor<?> canonical;

    RecordReader(JavaType type, TypeFactory factory) {
        this.type = type;
        this.variant = Shapes.isVariant(type.getRawClass());
        this.fields = Shapes.fieldsOf(type.getRawClass());
        this.names = fields.stream().map(Field::getName).toList();
        this.types = fields.stream()
                .map(field -> factory.resolveMemberType(field.getGenericType(), type.getBindings()))
                .toList();
        this.readers = new AtomicReferenceArray<>(fields.size());
    }

    @Override
    public boolean isCachable() {
        return true;
    }

    /** The parser stands at the object's start, or after its type if that has been read. */
    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
        if (in.hasToken(JsonToken.START_OBJECT)) {
            in.nextToken();
        } else if (!in.hasToken(JsonToken.FIELD_NAME) && !in.hasToken(JsonToken.END_OBJECT)) {
            return context.handleUnexpectedToken(type, in);
        }
        @Nullable Object[] values = new Object[fields.size()];
        BitSet found = new BitSet();
        for (; in.hasToken(JsonToken.FIELD_NAME); in.nextToken()) {
            String name = in.currentName();
            int place = names.indexOf(name);
            boolean isNull = in.nextToken() == JsonToken.VALUE_NULL;
            if (place >= 0) {
                JsonDeserializer<Object> reader = readerOf(place, context);
                values[place] = isNull ? reader.getNullValue(context) : reader.deserialize(in, context);
                found.set(place);
            } else if (variant && name.equals(Shapes.DISCRIMINATOR) && !isOwnName(in.getText())) {
                return context.reportInputMismatch(type, "found the subtype %s", in.getText());
            } else {
                in.skipChildren();
            }
        }
        for (int place = found.nextClearBit(0); place < values.length; place = found.nextClearBit(place + 1)) {
            values[place] = absent(place, context);
        }
        return construct(values, in);
    }

    private JsonDeserializer<Object> readerOf(int place, DeserializationContext context) throws JsonMappingException {
        if (readers.get(place) == null) {
            readers.set(place, context.findRootValueDeserializer(types.get(place)));
        }
        return readers.get(place);
    }

    private boolean isOwnName(String subtype) {
        return type.getRawClass().getSimpleName().equals(subtype);
    }

    /** Zero, null or empty, unless the record's author may expect the field to be found under another name. */
    private @Nullable Object absent(int place, DeserializationContext context) throws JsonMappingException {
        Field field = fields.get(place);
        if (type.getRawClass().isAnnotationPresent(JsonNaming.class)
                || Stream.of(JsonProperty.class, JsonAlias.class, JsonUnwrapped.class)
                        .anyMatch(field::isAnnotationPresent)) {
            return context.reportInputMismatch(
                    type, "there is no field %s, and a record's annotations do not rename its fields", field.getName());
        }
        JavaType lacking = types.get(place);
        JsonDeserializer<Object> reader = readerOf(place, context);
        return lacking.isPrimitive() || lacking.isCollectionLikeType() || lacking.isMapLikeType()
                ? reader.getEmptyValue(context)
                : reader.getNullValue(context);
    }

    private Object construct(@Nullable Object[] values, JsonParser in) throws JsonMappingException {
        try {
            Constructor<?> known = canonical;
            if (known == null) {
                known = type.getRawClass()
                        .getDeclaredConstructor(
                                fields.stream().map(Field::getType).toArray(Class<?>[]::new));
                known.setAccessible(true);
                canonical = known;
            }
            return known.newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw JsonMappingException.from(in, "the constructor of " + type.toCanonical() + " failed", e);
        }
    }
}
