package dev.stillframe.client;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.introspect.VirtualAnnotatedMember;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.impl.AttributePropertyWriter;
import com.fasterxml.jackson.databind.util.SimpleBeanPropertyDefinition;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.fasterxml.jackson.datatype.jsr310.deser.YearMonthDeserializer;
import com.fasterxml.jackson.datatype.jsr310.ser.YearMonthSerializer;
import java.io.IOException;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Jackson, set up to agree with a cluster's JSON, so that an application's own records work with no annotations. */
final class Json {
    /** The cluster bounds an answer's size. Jackson's own limits would refuse a valid one, such as a map with a long key. */
    private static final StreamReadConstraints ANY_LENGTH = StreamReadConstraints.builder()
            .maxNameLength(Integer.MAX_VALUE)
            .maxNumberLength(Integer.MAX_VALUE)
            .maxStringLength(Integer.MAX_VALUE)
            .build();

    // Jackson would remember thousands of the names that it has parsed, and a map's keys are names.
    static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(ANY_LENGTH)
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .build())
            .addModules(
                    new Jdk8Module(),
                    new JavaTimeModule(),
                    months(),
                    Maps.module().addAbstractTypeMapping(Set.class, LinkedHashSet.class))
            .annotationIntrospector(new Conventions())
            // A newer version of the application may have added fields.
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS, SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
            .build();

    private Json() {}

    /** Jackson leaves the sign off a month beyond the year 9999. */
    private static SimpleModule months() {
        DateTimeFormatter month = DateTimeFormatter.ofPattern("uuuu-MM");
        return new SimpleModule("months")
                .addSerializer(YearMonth.class, new YearMonthSerializer(month))
                .addDeserializer(YearMonth.class, new YearMonthDeserializer(month))
                .addKeySerializer(YearMonth.class, new JsonSerializer<YearMonth>() {
                    @Override
                    public void serialize(YearMonth key, JsonGenerator out, SerializerProvider provider)
                            throws IOException {
                        out.writeFieldName(month.format(key));
                    }
                });
    }

    static byte[] write(@Nullable Object argument) {
        try {
            return MAPPER.writeValueAsBytes(argument);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("the argument cannot be written as JSON", e);
        }
    }

    static <R> Answer<R> read(Attempt.Answered answered, JavaType resultType) {
        JsonNode tree = answered.tree();
        try {
            // From the text, because the tree has rounded decimals to doubles.
            R result = MAPPER.readerFor(resultType).at("/result").readValue(answered.json());
            return new Answer<>(
                    result,
                    answered.token(),
                    heights(tree.path("heights")),
                    heights(tree.path("read_heights")),
                    Optional.ofNullable(tree.get("trace")),
                    answered.json());
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(
                    "the call succeeded, but its result is not a " + resultType.toCanonical(), e);
        }
    }

    private static Map<String, Long> heights(JsonNode byGroup) {
        Map<String, Long> heights = new LinkedHashMap<>();
        byGroup.properties()
                .forEach(group -> heights.put(group.getKey(), group.getValue().asLong()));
        return Collections.unmodifiableMap(heights);
    }

    /** A record is its components and nothing else, and one of a sealed interface names itself in {@code type}. */
    private static final class Conventions extends JacksonAnnotationIntrospector {
        private static final String DISCRIMINATOR = "type";

        @Override
        public boolean hasIgnoreMarker(AnnotatedMember member) {
            boolean helper = member instanceof AnnotatedMethod
                    && member.getDeclaringClass().isRecord()
                    && !hasComponent(member.getDeclaringClass(), member.getName());
            return helper || super.hasIgnoreMarker(member);
        }

        @Override
        public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(MapperConfig<?> config, Annotated annotated) {
            Class<?> type = annotated.getRawType();
            if (!(annotated instanceof AnnotatedClass) || !(isFamily(type) || isVariant(type))) {
                return super.findPolymorphicTypeInfo(config, annotated);
            }
            if (config instanceof SerializationConfig) {
                return null;
            }
            Class<?> ifUnnamed = type.isRecord() ? type : null;
            return JsonTypeInfo.Value.construct(
                    JsonTypeInfo.Id.SIMPLE_NAME, JsonTypeInfo.As.PROPERTY, DISCRIMINATOR, ifUnnamed, false, null, null);
        }

        /** As a field of its own, since Jackson names a subtype only where erasure has left it the declared type. */
        @Override
        public void findAndAddVirtualProperties(
                MapperConfig<?> config, AnnotatedClass type, List<BeanPropertyWriter> properties) {
            super.findAndAddVirtualProperties(config, type, properties);
            if (isVariant(type.getRawType())) {
                JavaType text = config.constructType(String.class);
                var field = SimpleBeanPropertyDefinition.construct(
                        config, new VirtualAnnotatedMember(type, type.getRawType(), DISCRIMINATOR, text));
                properties.addFirst(new AttributePropertyWriter(DISCRIMINATOR, field, type.getAnnotations(), text) {
                    @Override
                    protected Object value(Object variant, JsonGenerator out, SerializerProvider provider) {
                        return variant.getClass().getSimpleName();
                    }
                });
            }
        }

        @Override
        public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
            return annotated instanceof AnnotatedClass && isFamily(annotated.getRawType())
                    ? Arrays.stream(annotated.getRawType().getPermittedSubclasses())
                            .map(NamedType::new)
                            .toList()
                    : super.findSubtypes(annotated);
        }

        private static boolean isFamily(Class<?> type) {
            return type.isInterface() && type.isSealed();
        }

        private static boolean isVariant(Class<?> type) {
            return type.isRecord()
                    && Arrays.stream(type.getInterfaces()).anyMatch(Conventions::isFamily)
                    && !hasComponent(type, DISCRIMINATOR);
        }

        private static boolean hasComponent(Class<?> record, String name) {
            return Arrays.stream(record.getRecordComponents())
                    .anyMatch(component -> component.getName().equals(name));
        }
    }
}
