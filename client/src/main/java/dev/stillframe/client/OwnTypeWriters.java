package dev.stillframe.client;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleSerializers;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.std.DateSerializer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Date;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes a record by its fields and a constant by its name, as a node does. */
final class OwnTypeWriters extends SimpleSerializers {
    @Override
    public @Nullable JsonSerializer<?> findSerializer(SerializationConfig config, JavaType type, BeanDescription bean) {
        Class<?> raw = type.getRawClass();
        if (Shapes.isEnum(raw)) {
            return new ConstantWriter();
        }
        if (OldTimes.isPrinted(raw)) {
            return new DateWriter();
        }
        return raw.isRecord() ? new RecordWriter(Shapes.isVariant(raw)) : null;
    }

    private static final class ConstantWriter extends JsonSerializer<Enum<?>> {
        @Override
        public void serialize(Enum<?> constant, JsonGenerator out, SerializerProvider provider) throws IOException {
            out.writeString(constant.name());
        }
    }

    /** Writes the moments that are a map's keys. */
    static final class Keys extends SimpleSerializers {
        @Override
        public @Nullable JsonSerializer<?> findSerializer(
                SerializationConfig config, JavaType type, BeanDescription bean) {
            return !OldTimes.isPrinted(type.getRawClass())
                    ? null
                    : new JsonSerializer<Date>() {
                        @Override
                        public void serialize(Date key, JsonGenerator out, SerializerProvider provider)
                                throws IOException {
                            out.writeFieldName(OldTimes.print(key));
                        }
                    };
        }
    }

    private static final class DateWriter extends JsonSerializer<Date> implements ContextualSerializer {
        @Override
        public JsonSerializer<?> createContextual(SerializerProvider provider, @Nullable BeanProperty field)
                throws JsonMappingException {
            return field != null && field.getAnnotation(JsonFormat.class) != null
                    ? DateSerializer.instance.createContextual(provider, field)
                    : this;
        }

        @Override
        public void serialize(Date time, JsonGenerator out, SerializerProvider provider) throws IOException {
            out.writeString(OldTimes.print(time));
        }
    }

    private static final class RecordWriter extends JsonSerializer<Record> {
        private final boolean variant;

        RecordWriter(boolean variant) {
            this.variant = variant;
        }

        @Override
        public void serialize(Record record, JsonGenerator out, SerializerProvider provider) throws IOException {
            out.writeStartObject();
            if (variant) {
                out.writeStringField(Shapes.DISCRIMINATOR, record.getClass().getSimpleName());
            }
            Set<String> added = Shapes.addedTo(record.getClass());
            for (Field field : Shapes.fieldsOf(record.getClass())) {
                Object value = Shapes.valueOf(field, record);
                if (!added.contains(field.getName()) || !Shapes.isDefault(field, value)) {
                    provider.defaultSerializeField(field.getName(), value, out);
                }
            }
            out.writeEndObject();
        }
    }
}
