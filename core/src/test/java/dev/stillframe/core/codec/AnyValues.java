package dev.stillframe.core.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws values of every type that a service may have, to hold clients to the node's JSON. */
public record AnyValues(Random random) {
    public sealed interface Payment {}

    public record Card(String number, Optional<Payment> fallback) implements Payment {}

    public record Cash() implements Payment {}

    public enum Tier {
        BASIC,
        PLUS
    }

    public record Key(int id, Tier tier) {}

    public record Box<T>(T content) {}

    public record Scalars(
            boolean isSet, byte tiny, short small, int whole, long large, float single, double precise, char letter) {}

    public record Times(
            Instant at,
            LocalDate day,
            LocalTime time,
            LocalDateTime local,
            OffsetDateTime offset,
            YearMonth month,
            Duration length,
            Period period) {}

    public record Keyed(
            Map<Instant, Long> byInstant,
            Map<LocalDate, Tier> byDay,
            Map<LocalTime, UUID> byTime,
            Map<LocalDateTime, String> byLocal,
            Map<YearMonth, Float> byMonth,
            Map<Duration, Byte> byLength,
            Map<UUID, Boolean> byId,
            Map<Character, Short> byLetter,
            Map<Tier, Payment> byTier,
            Map<Key, Card> byKey,
            Map<Boolean, Box<Payment>> byFlag) {}

    /** Each component is a type to try. */
    public record Kinds(
            Scalars scalars,
            Times times,
            Keyed keyed,
            String text,
            byte[] bytes,
            BigInteger big,
            BigDecimal decimal,
            Payment payment,
            List<Payment> list,
            Optional<Payment> optional,
            Box<Payment> box,
            Box<List<Box<Card>>> boxes,
            Set<Key> set,
            Map<String, Payment> byText,
            Map<Long, List<Double>> byNumber,
            Map<Key, Payment> byKey,
            Map<Boolean, String> byFlag,
            Box<Map<Key, Times>> boxedMap) {}

    public Object of(Type type) {
        if (!(type instanceof ParameterizedType generic)) {
            return plain((Class<?>) type);
        }
        Type first = generic.getActualTypeArguments()[0];
        List<Object> items = Stream.generate(() -> of(first))
                .limit(random.nextInt(first == Payment.class ? 3 : 4))
                .toList();
        return switch (((Class<?>) generic.getRawType()).getSimpleName()) {
            case "List" -> items;
            case "Set" -> new LinkedHashSet<>(items);
            case "Optional" -> items.stream().findFirst();
            case "Box" -> new Box<>(of(first));
            default -> {
                Map<Object, Object> map = new LinkedHashMap<>();
                items.forEach(key -> map.put(key, of(generic.getActualTypeArguments()[1])));
                yield map;
            }
        };
    }

    private Object plain(Class<?> type) {
        return switch (type.getSimpleName()) {
            case "boolean", "Boolean" -> random.nextBoolean();
            case "byte", "Byte" -> (byte) whole();
            case "short", "Short" -> (short) whole();
            case "int" -> (int) whole();
            case "long", "Long" -> whole();
            case "float", "Float" -> (float) fraction();
            case "double", "Double" -> fraction();
            case "char", "Character" -> (char) whole();
            case "String" -> text();
            case "byte[]" -> BigInteger.valueOf(whole()).toByteArray();
            case "BigInteger" -> new BigInteger(random.nextInt(2_000), random).negate();
            case "BigDecimal" -> new BigDecimal(new BigInteger(random.nextInt(200), random), random.nextInt(-40, 40));
            case "UUID" -> new UUID(whole(), whole());
            case "Tier" -> oneOf(Tier.BASIC, Tier.PLUS);
            case "Payment" -> random.nextInt(3) == 0 ? of(Card.class) : new Cash();
            case "Instant" -> day().atTime(time()).toInstant(ZoneOffset.UTC);
            case "LocalDate" -> day();
            case "LocalTime" -> time();
            case "LocalDateTime" -> day().atTime(time());
            case "OffsetDateTime" -> day().atTime(time()).atOffset(ZoneOffset.ofHours(random.nextInt(-12, 13)));
            case "YearMonth" -> YearMonth.from(day());
            case "Duration" -> Duration.ofNanos(whole());
            case "Period" -> Period.of(random.nextInt(-3, 3), random.nextInt(20), random.nextInt(-40, 40));
            default -> record(type);
        };
    }

    private Object record(Class<?> type) {
        try {
            return type.getConstructors()[0].newInstance(Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getGenericType)
                    .map(this::of)
                    .toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(type.getName(), e);
        }
    }

    private long whole() {
        return random.nextLong() >> random.nextInt(64);
    }

    private double fraction() {
        return oneOf(
                -0.0,
                Double.NaN,
                Double.NEGATIVE_INFINITY,
                (double) whole(),
                Double.longBitsToDouble(random.nextLong()),
                random.nextDouble());
    }

    private String text() {
        return Stream.generate(() -> oneOf("a", "7", "\"", "\\", "\n", "é", "\uD83D", "\uD83D\uDE00", "__proto__"))
                .limit(random.nextInt(4))
                .collect(Collectors.joining());
    }

    private LocalDate day() {
        return LocalDate.ofEpochDay(
                random.nextInt(4) == 0 ? random.nextInt(-9_000_000, 9_000_000) : random.nextInt(30_000));
    }

    private LocalTime time() {
        return LocalTime.of(random.nextInt(24), random.nextInt(60), oneOf(0, 59), oneOf(0, 120_000_000, 1));
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
