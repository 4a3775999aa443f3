package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.MalformedException;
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
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The JDK's classes that amount to a fixed list of numbers. For those that can be keys, the lists sort as they do. */
enum Tuple {
    CHAR(Character.class, 1, true, "char", "x"),
    ID(UUID.class, 2, true, "uuid", "0c4e5f0a-7d1b-4c52-9a36-51e8b2d7f940"),
    INSTANT(Instant.class, 2, true, "date-time", "2027-01-31T09:30:00Z"),
    DATE(LocalDate.class, 1, true, "date", "2027-01-31"),
    TIME(LocalTime.class, 1, true, "time-local", "09:30:00"),
    DATE_TIME(LocalDateTime.class, 2, true, "date-time-local", "2027-01-31T09:30:00"),
    OFFSET_DATE_TIME(OffsetDateTime.class, 3, false, "date-time", "2027-01-31T09:30:00+01:00"),
    MONTH(YearMonth.class, 2, true, "year-month", "2027-01"),
    DURATION(Duration.class, 2, true, "duration", "PT1H30M"),
    PERIOD(Period.class, 3, false, "duration", "P1Y2M3D");

    final Class<?> type;
    final int size;
    final boolean canBeKey;
    final String format;
    final String example;

    Tuple(Class<?> type, int size, boolean canBeKey, String format, String example) {
        this.type = type;
        this.size = size;
        this.canBeKey = canBeKey;
        this.format = format;
        this.example = example;
    }

    static @Nullable Tuple of(Class<?> type) {
        for (Tuple tuple : values()) {
            if (tuple.type == type) {
                return tuple;
            }
        }
        return type == char.class ? CHAR : null;
    }

    long[] split(Object value) {
        return switch (value) {
            case Character c -> new long[] {c};
            case UUID id -> new long[] {id.getMostSignificantBits(), id.getLeastSignificantBits()};
            case Instant t -> new long[] {t.getEpochSecond(), t.getNano()};
            case LocalDate d -> new long[] {d.toEpochDay()};
            case LocalTime t -> new long[] {t.toNanoOfDay()};
            case LocalDateTime t -> split(t.toInstant(ZoneOffset.UTC));
            case OffsetDateTime t ->
                new long[] {
                    t.toLocalDateTime().toEpochSecond(ZoneOffset.UTC),
                    t.getNano(),
                    t.getOffset().getTotalSeconds()
                };
            case YearMonth m -> new long[] {m.getYear(), m.getMonthValue()};
            case Duration d -> new long[] {d.getSeconds(), d.getNano()};
            case Period p -> new long[] {p.getYears(), p.getMonths(), p.getDays()};
            default -> throw BadValueException.notA(type, value);
        };
    }

    Object join(long[] numbers) {
        try {
            Object value = build(numbers);
            // Casts and carries would otherwise turn numbers that are out of range into some other value.
            if (Arrays.equals(split(value), numbers)) {
                return value;
            }
        } catch (DateTimeException | ArithmeticException e) {
            throw outOfRange();
        }
        throw outOfRange();
    }

    private MalformedException outOfRange() {
        return new MalformedException("out of range for " + type.getSimpleName());
    }

    private Object build(long[] n) {
        return switch (this) {
            case CHAR -> (char) n[0];
            case ID -> new UUID(n[0], n[1]);
            case INSTANT -> Instant.ofEpochSecond(n[0], n[1]);
            case DATE -> LocalDate.ofEpochDay(n[0]);
            case TIME -> LocalTime.ofNanoOfDay(n[0]);
            case DATE_TIME -> LocalDateTime.ofEpochSecond(n[0], (int) n[1], ZoneOffset.UTC);
            case OFFSET_DATE_TIME ->
                LocalDateTime.ofEpochSecond(n[0], (int) n[1], ZoneOffset.UTC)
                        .atOffset(ZoneOffset.ofTotalSeconds((int) n[2]));
            case MONTH -> YearMonth.of((int) n[0], (int) n[1]);
            case DURATION -> Duration.ofSeconds(n[0], n[1]);
            case PERIOD -> Period.of((int) n[0], (int) n[1], (int) n[2]);
        };
    }

    /** Mostly {@code toString}, but that drops the seconds that RFC 3339 needs, and the sign of a long year. */
    String print(Object value) {
        return switch (value) {
            case LocalTime t -> DateTimeFormatter.ISO_LOCAL_TIME.format(t);
            case LocalDateTime t -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(t);
            case OffsetDateTime t -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(t);
            case YearMonth m when m.getYear() > 9999 -> "+" + m;
            default -> value.toString();
        };
    }

    Object parse(String text) {
        return switch (this) {
            case CHAR -> ofLength(1, text).charAt(0);
            case ID -> UUID.fromString(ofLength(example.length(), text));
            case INSTANT -> Instant.parse(text);
            case DATE -> LocalDate.parse(text);
            case TIME -> LocalTime.parse(text);
            case DATE_TIME -> LocalDateTime.parse(text);
            case OFFSET_DATE_TIME -> OffsetDateTime.parse(text);
            case MONTH -> YearMonth.parse(text);
            case DURATION -> Duration.parse(text);
            case PERIOD -> Period.parse(text);
        };
    }

    /**
     * Whether a text names the value that {@link #parse} has made of it. The JDK takes signs and misplaced dashes in a UUID, and for
     * an instant it turns a leap second into the one before, and 24:00 into the next day.
     */
    boolean isNamedBy(String text, Object value) {
        return switch (this) {
            case ID -> value.toString().equalsIgnoreCase(text);
            case INSTANT -> {
                int minutes = text.indexOf(':');
                yield !text.startsWith("24", minutes - 2) && !text.startsWith(":60", minutes + 3);
            }
            default -> true;
        };
    }

    private static String ofLength(int length, String text) {
        if (text.length() != length) {
            throw new IllegalArgumentException("expected " + length + " characters");
        }
        return text;
    }
}
