package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;

/** Every parse with a formatter, so that none depends on which names of zones its JDK knows. It charges nothing, as its callers have paid. */
public final class TimeParsers {
    private TimeParsers() {}

    public static LocalDate parseLocalDate(CharSequence text, DateTimeFormatter formatter) {
        return LocalDate.parse(steady(text, formatter), formatter);
    }

    public static LocalTime parseLocalTime(CharSequence text, DateTimeFormatter formatter) {
        return LocalTime.parse(steady(text, formatter), formatter);
    }

    public static LocalDateTime parseLocalDateTime(CharSequence text, DateTimeFormatter formatter) {
        return LocalDateTime.parse(steady(text, formatter), formatter);
    }

    public static OffsetDateTime parseOffsetDateTime(CharSequence text, DateTimeFormatter formatter) {
        return OffsetDateTime.parse(steady(text, formatter), formatter);
    }

    public static OffsetTime parseOffsetTime(CharSequence text, DateTimeFormatter formatter) {
        return OffsetTime.parse(steady(text, formatter), formatter);
    }

    public static Year parseYear(CharSequence text, DateTimeFormatter formatter) {
        return Year.parse(steady(text, formatter), formatter);
    }

    public static YearMonth parseYearMonth(CharSequence text, DateTimeFormatter formatter) {
        return YearMonth.parse(steady(text, formatter), formatter);
    }

    public static MonthDay parseMonthDay(CharSequence text, DateTimeFormatter formatter) {
        return MonthDay.parse(steady(text, formatter), formatter);
    }

    /** What to give a formatter in the place of a text. A formatter tells what it parses only by its description. */
    static CharSequence steady(CharSequence text, DateTimeFormatter formatter) {
        if (text == null || formatter == null) {
            return text;
        }
        String parts = formatter.toString();
        if (parts.contains("ZoneText(")) {
            Meter.current().admitNamesOfZones();
        }
        return parts.contains("Zone") ? NewZoneNames.hiddenIn(text) : text;
    }
}
