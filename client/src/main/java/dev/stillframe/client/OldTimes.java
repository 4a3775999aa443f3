package dev.stillframe.client;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The classes for a moment that are older than {@code java.time}. Jackson cuts them to milliseconds, and prints those before 1582 by
 * the Julian calendar. Those of {@code java.sql} are known by their names, since a program may lack that module.
 */
final class OldTimes {
    private static final String TIMESTAMP = "java.sql.Timestamp";

    /** Jackson's form. */
    private static final DateTimeFormatter MILLIS =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSxxx").withZone(ZoneOffset.UTC);

    private OldTimes() {}

    /** Null for any other type. The function throws if the type cannot hold the moment. */
    static @Nullable Function<Instant, ?> makerOf(Class<?> type) {
        if (type == Calendar.class || type == GregorianCalendar.class) {
            return time -> GregorianCalendar.from(inMillis(time).atZone(ZoneOffset.UTC));
        }
        return switch (type.getName()) {
            case "java.util.Date" -> time -> Date.from(inMillis(time));
            case "java.sql.Date" -> time -> Sql.dateOf(inMillis(time));
            case TIMESTAMP -> Sql::timestampOf;
            default -> null;
        };
    }

    static boolean isPrinted(Class<?> type) {
        return type == Date.class || type.getName().equals(TIMESTAMP);
    }

    /** For the types that {@link #isPrinted}. */
    @SuppressWarnings("JavaUtilDate") // A program has chosen it.
    static String print(Date time) {
        return time.getClass() == Date.class
                ? MILLIS.format(time.toInstant())
                : time.toInstant().toString();
    }

    private static Instant inMillis(Instant time) {
        if (!time.truncatedTo(ChronoUnit.MILLIS).equals(time)) {
            throw new DateTimeException("it holds only milliseconds");
        }
        return time;
    }

    /** Loaded only by a program that has these classes. */
    private static final class Sql {
        static Object timestampOf(Instant time) {
            return java.sql.Timestamp.from(time);
        }

        static Object dateOf(Instant time) {
            return new java.sql.Date(time.toEpochMilli());
        }
    }
}
