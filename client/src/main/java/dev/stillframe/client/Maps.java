package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A map whose keys are records or booleans is a list of entries in a cluster's JSON. */
final class Maps {
    record Entry<K, V>(K key, V value) {}

    private Maps() {}

    static SimpleModule module() {
        return new SimpleModule()
                .setSerializerModifier(new BeanSerializerModifier() {
                    @Override
                    public JsonSerializer<?> modifyMapSerializer(
                            SerializationConfig config, MapType type, BeanDescription bean, JsonSerializer<?> usual) {
                        return new Writer();
                    }
                })
                .setDeserializerModifier(new BeanDeserializerModifier() {
                    @Override
                    public JsonDeserializer<?> modifyMapDeserializer(
                            DeserializationConfig config,
                            MapType type,
                            BeanDescription bean,
                            JsonDeserializer<?> usual) {
                        return isListed(type) ? new Reader(type) : usual;
                    }
                });
    }

    private static boolean isListed(MapType type) {
        return isListed(type.getKeyType().getRawClass());
    }

    private static boolean isListed(Class<?> key) {
        return key.isRecord() || key == Boolean.class;
    }

    /** It goes by the first key, since erasure hides their type. A node takes an empty object for any empty map. */
    private static final class Writer extends JsonSerializer<Map<?, ?>> {
        @Override
        public void serialize(Map<?, ?> map, JsonGenerator out, SerializerProvider provider) throws IOException {
            List<Map.Entry<?, ?>> entries = Order.entriesOf(map);
            if (entries.stream().anyMatch(entry -> entry.getKey() == null)) {
                throw JsonMappingException.from(out, "a map's key is null");
            }
            if (!entries.isEmpty() && isListed(entries.getFirst().getKey().getClass())) {
                provider.defaultSerializeValue(
                        entries.stream()
                                .map(entry -> new Entry<>(entry.getKey(), entry.getValue()))
                                .toList(),
                        out);
                return;
            }
            out.writeStartObject();
            for (Map.Entry<?, ?> entry : entries) {
                Object key = entry.getKey() instanceof Enum<?> constant ? constant.name() : entry.getKey();
                provider.findKeySerializer(key.getClass(), null).serialize(key, out, provider);
                provider.defaultSerializeValue(entry.getValue(), out);
            }
            out.writeEndObject();
        }
    }

    private static final class Reader extends JsonDeserializer<Map<Object, Object>> {
        private final MapType type;

        Reader(MapType type) {
            this.type = type;
        }

        @Override
        public Map<Object, Object> getEmptyValue(DeserializationContext context) {
            return new LinkedHashMap<>();
        }

        @Override
        public Map<Object, Object> deserialize(JsonParser in, DeserializationContext context) throws IOException {
            JavaType entry = context.getTypeFactory()
                    .constructParametricType(Entry.class, type.getKeyType(), type.getContentType());
            List<Entry<Object, Object>> entries =
                    context.readValue(in, context.getTypeFactory().constructCollectionType(List.class, entry));
            Map<Object, Object> map = new LinkedHashMap<>();
            entries.forEach(each -> map.put(each.key(), each.value()));
            return map.size() == entries.size() ? map : context.reportInputMismatch(type, "two keys would become one");
        }
    }
}
