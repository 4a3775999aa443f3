package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.fasterxml.jackson.datatype.jsr310.ser.YearMonthSerializer;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.math.BigInteger;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Jackson, set up to agree with a cluster's JSON, so that an application's own records work as they are. */
final class Json {
    /** The cluster bounds an answer's size. Jackson's own limits would refuse a valid one, such as a map with a long key. */
    private static final StreamReadConstraints ANY_LENGTH = StreamReadConstraints.builder()
            .maxNameLength(Integer.MAX_VALUE)
            .maxNumberLength(Integer.MAX_VALUE)
            .maxStringLength(Integer.MAX_VALUE)
            .build();

    static final ObjectMapper MAPPER = new JsonMapper.Builder(exactMapper())
            .addModules(
                    new Jdk8Module(),
                    new JavaTimeModule(),
                    months(),
                    ownTypes(),
                    new SimpleModule("whole values").setDeserializerModifier(new WholeValues()),
                    Maps.module()
                            .addSerializer(Set.class, new Order.SetWriter())
                            .addAbstractTypeMapping(Set.class, LinkedHashSet.class))
            .annotationIntrospector(new OnOtherTypesOnly())
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            // Jackson cuts its fraction off without asking the parser.
            .withCoercionConfig(
                    BigInteger.class, whole -> whole.setCoercion(CoercionInputShape.Float, CoercionAction.Fail))
            // A newer version of the application may have added fields.
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS, SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
            .build();

    private static final Pattern BACKSLASH_OR_SURROGATE =
            Pattern.compile("\\\\(?:\\\\|u([dD][89a-fA-F]\\p{XDigit}{2}))");

    private static final Set<String> DATA = Set.of("result", "rows", "changes", "answers");

    private Json() {}

    /** Jackson would remember thousands of the names that it has parsed, and a map's keys are names. */
    private static JsonMapper exactMapper() {
        JsonFactory parsers = ExactNumbers.factory(new JsonFactoryBuilder()
                .streamReadConstraints(ANY_LENGTH)
                .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES));
        return new JsonMapper(parsers) {
            {
                _deserializationContext = new ExactContext();
            }
        };
    }

    /** Jackson leaves the sign off a month beyond the year 9999. */
    private static SimpleModule months() {
        DateTimeFormatter month = DateTimeFormatter.ofPattern("uuuu-MM");
        return new SimpleModule("months")
                .addSerializer(YearMonth.class, new YearMonthSerializer(month))
                .addKeySerializer(YearMonth.class, new JsonSerializer<YearMonth>() {
                    @Override
                    public void serialize(YearMonth key, JsonGenerator out, SerializerProvider provider)
                            throws IOException {
                        out.writeFieldName(month.format(key));
                    }
                });
    }

    /** A map's key may have half a surrogate pair. Jackson refuses its escape in a name, but takes the character itself. */
    static String parsable(String json) {
        if (!json.contains("\\u")) {
            return json;
        }
        return BACKSLASH_OR_SURROGATE
                .matcher(json)
                .replaceAll(escape -> escape.group(1) == null
                        ? Matcher.quoteReplacement(escape.group())
                        : Character.toString(HexFormat.fromHexDigits(escape.group(1))));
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
        return new Answer<>(
                Json.<R>result(answered.json(), "/result", resultType),
                answered.token(),
                heights(tree.path("heights")),
                heights(tree.path("read_heights")),
                Optional.ofNullable(tree.get("trace")),
                answered.json());
    }

    @SuppressWarnings("TypeParameterUnusedInFormals") // The caller has made the type from an R.
    static <R> R result(String json, String pointer, JavaType type) {
        try {
            ObjectReader reader = MAPPER.readerFor(type);
            return (pointer.isEmpty() ? reader : reader.at(pointer)).readValue(parsable(json));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("the call succeeded, but its result is not a " + type.toCanonical(), e);
        }
    }

    /** A reply with null in place of the application's data, which is read from the text, straight into its own types. */
    static JsonNode envelope(String json) throws IOException {
        ObjectNode envelope = MAPPER.createObjectNode();
        try (JsonParser in = MAPPER.createParser(parsable(json))) {
            in.nextToken();
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                in.nextToken();
                envelope.set(name, DATA.contains(name) ? null : MAPPER.readTree(in));
                in.skipChildren();
            }
        }
        return envelope;
    }

    /** The text of each member of an object, which must be {@link #parsable}. */
    static Map<String, String> members(String json) throws IOException {
        Map<String, String> members = new LinkedHashMap<>();
        try (JsonParser in = MAPPER.createParser(json.toCharArray())) {
            in.nextToken();
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                in.nextToken();
                int start = (int) in.currentTokenLocation().getCharOffset();
                in.skipChildren().finishToken();
                members.put(
                        name, json.substring(start, (int) in.currentLocation().getCharOffset()));
            }
        }
        return members;
    }

    static Map<String, Long> heights(JsonNode byGroup) {
        Map<String, Long> heights = new LinkedHashMap<>();
        byGroup.properties()
                .forEach(group -> heights.put(group.getKey(), group.getValue().asLong()));
        return Collections.unmodifiableMap(heights);
    }

    private static SimpleModule ownTypes() {
        SimpleModule module = new SimpleModule("own types");
        module.setSerializers(new OwnTypeWriters());
        module.setKeySerializers(new OwnTypeWriters.Keys());
        module.setDeserializers(new OwnTypeReaders());
        module.setKeyDeserializers(new OwnTypeReaders.Keys());
        return module.setDeserializerModifier(new ExactTexts());
    }

    /** A node reads no annotations, so on the types that it knows they must mean nothing here either. */
    private static final class OnOtherTypesOnly extends JacksonAnnotationIntrospector {
        @Override
        protected <A extends Annotation> @Nullable A _findAnnotation(Annotated annotated, Class<A> annotation) {
            return annotated instanceof AnnotatedClass && Shapes.isOwn(annotated.getRawType())
                    ? null
                    : super._findAnnotation(annotated, annotation);
        }
    }
}
