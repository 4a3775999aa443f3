package dev.stillframe.client;

import static java.util.Map.entry;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import java.io.IOException;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a time, a UUID or a map's key only from a text that names such a value. Jackson would cut the time off a date, drop a zone,
 * or take a number for seconds since 1970.
 */
final class ExactTexts extends BeanDeserializerModifier {
    private static final Map<Class<?>, Function<String, ?>> VALUES = Map.ofEntries(
            entry(UUID.class, printedAlike(UUID::fromString)),
            entry(Instant.class, ExactTexts::instantOf),
            entry(ZonedDateTime.class, ZonedDateTime::parse),
            entry(LocalDate.class, LocalDate::parse),
            entry(LocalTime.class, LocalTime::parse),
            entry(LocalDateTime.class, LocalDateTime::parse),
            entry(OffsetDateTime.class, OffsetDateTime::parse),
            entry(YearMonth.class, YearMonth::parse),
            entry(Duration.class, Duration::parse),
            entry(Period.class, Period::parse));

    private static final Map<Class<?>, Function<String, ?>> ONLY_KEYS = Map.of(
            Byte.class, printedAlike(Byte::valueOf),
            Short.class, printedAlike(Short::valueOf),
            Integer.class, printedAlike(Integer::valueOf),
            Long.class, printedAlike(Long::valueOf),
            BigInteger.class, printedAlike(BigInteger::new),
            Float.class, unrounded(Float::valueOf),
            Double.class, unrounded(Double::valueOf));

    private static @Nullable Function<String, ?> parserOf(Class<?> type) {
        Function<Instant, ?> maker = OldTimes.makerOf(type);
        return maker == null ? VALUES.get(type) : text -> maker.apply(momentOf(text));
    }

    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> usual) {
        Function<String, ?> parse = parserOf(bean.getBeanClass());
        return parse == null ? usual : new Reader(bean.getType(), parse, usual);
    }

    @Override
    public KeyDeserializer modifyKeyDeserializer(DeserializationConfig config, JavaType type, KeyDeserializer usual) {
        Function<String, ?> parse = ONLY_KEYS.getOrDefault(type.getRawClass(), parserOf(type.getRawClass()));
        return parse == null
                ? usual
                : new KeyDeserializer() {
                    @Override
                    public Object deserializeKey(String text, DeserializationContext context) throws IOException {
                        return parsed(text, parse, type.getRawClass(), context);
                    }
                };
    }

    private static Object parsed(String text, Function<String, ?> parse, Class<?> type, DeserializationContext context)
            throws JsonMappingException {
        try {
            return parse.apply(text);
        } catch (DateTimeException | IllegalArgumentException | ArithmeticException e) {
            throw context.weirdStringException(text, type, e.getMessage());
        }
    }

    private static Function<String, ?> printedAlike(Function<String, ?> parse) {
        return text -> {
            Object value = parse.apply(text);
            if (!value.toString().equalsIgnoreCase(text)) {
                throw new IllegalArgumentException("it would become " + value);
            }
            return value;
        };
    }

    /** Only {@code Instant.parse} reaches the first year and the last, but it makes another second of a leap second. */
    private static Instant instantOf(String text) {
        if (text.startsWith(":60", text.indexOf(':') + 3)) {
            throw new DateTimeException("an Instant holds no leap second");
        }
        return Instant.parse(text);
    }

    private static Instant momentOf(String text) {
        return text.contains("T")
                ? instantOf(text)
                : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
    }

    private static Function<String, ?> unrounded(Function<String, Number> parse) {
        return text -> {
            Number value = parse.apply(text);
            if (!ExactNumbers.isSame(value, text)) {
                throw new IllegalArgumentException("it would become " + value);
            }
            return value;
        };
    }

    /** Whether a class's author has said what form a field has. To say only that it is a text is to say nothing. */
    static boolean hasOwnFormat(@Nullable BeanProperty field) {
        JsonFormat format = field == null ? null : field.getAnnotation(JsonFormat.class);
        return format != null
                && (!format.pattern().isEmpty()
                        || (format.shape() != JsonFormat.Shape.ANY && format.shape() != JsonFormat.Shape.STRING));
    }

    private static final class Reader extends StdScalarDeserializer<Object> implements ContextualDeserializer {
        private final Function<String, ?> parse;
        private final JsonDeserializer<?> usual;

        Reader(JavaType type, Function<String, ?> parse, JsonDeserializer<?> usual) {
            super(type);
            this.parse = parse;
            this.usual = usual;
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty field)
                throws JsonMappingException {
            return hasOwnFormat(field)
                    ? context.handleSecondaryContextualization(usual, field, getValueType(context))
                    : this;
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (in.hasToken(JsonToken.VALUE_NUMBER_INT) && OldTimes.makerOf(handledType()) != null) {
                return parsed(Instant.ofEpochMilli(in.getLongValue()).toString(), parse, handledType(), context);
            }
            return in.hasToken(JsonToken.VALUE_STRING)
                    ? parsed(in.getText(), parse, handledType(), context)
                    : context.handleUnexpectedToken(handledType(), in);
        }
    }
}
