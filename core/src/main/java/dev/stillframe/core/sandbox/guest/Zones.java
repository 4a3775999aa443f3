package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.zone.ZoneRulesException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Named time zones, by the rules of the calling application. The invariant is that service code never holds a zone with the JDK's own rules. */
public final class Zones {
    /** An application's class loader. */
    public interface Source {
        /** Empty if the application names no zone. */
        Optional<ZoneTable> zoneRules();
    }

    private static final int LOOKUP_STEPS = 500;
    private static final int PARSE_STEPS_PER_CHAR = 50;
    private static final StackWalker STACK = StackWalker.getInstance(
            Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.DROP_METHOD_INFO), 4);

    /** The names for which the JDK consults no rules. */
    private static final Pattern OFFSET = Pattern.compile("Z|UT|(UTC|GMT|UT)?[+-].*");

    private Zones() {}

    public static ZoneId of(String id) {
        Costs.scan(id);
        ZoneId named = rules().find(id);
        if (named != null) {
            return named;
        }
        if (OFFSET.matcher(id).matches()) {
            return ZoneId.of(id);
        }
        Meter.trace();
        throw new ZoneRulesException("no time zone has this name");
    }

    public static ZoneId of(String id, Map<String, String> aliases) {
        Costs.scan(id);
        return of(aliases.getOrDefault(id, id));
    }

    /** In the order of their names. */
    public static Set<String> getAvailableZoneIds() {
        Set<String> names = new MeteredSet<>();
        rules().names().forEach(name -> {
            Costs.chars(name.length());
            names.add(name);
        });
        return names;
    }

    /** As in the JDK, the offset fixes the instant. */
    public static ZonedDateTime parse(CharSequence text) {
        Meter.charge(PARSE_STEPS_PER_CHAR * (1L + text.length()), PARSE_STEPS_PER_CHAR * (1L + text.length()));
        String whole = text.toString();
        int bracket = whole.endsWith("]") ? whole.indexOf('[') : -1;
        if (bracket < 0) {
            return OffsetDateTime.parse(whole).toZonedDateTime();
        }
        OffsetDateTime time = OffsetDateTime.parse(whole.substring(0, bracket));
        try {
            return time.atZoneSameInstant(of(whole.substring(bracket + 1, whole.length() - 1)));
        } catch (DateTimeException e) {
            throw new DateTimeParseException(e.getMessage(), text, bracket + 1);
        }
    }

    public static ZonedDateTime parse(CharSequence text, DateTimeFormatter formatter) {
        return formatter.equals(DateTimeFormatter.ISO_ZONED_DATE_TIME)
                ? parse(text)
                : Formats.parse(formatter, text, ZonedDateTime::from);
    }

    /** Whether the calling application may hold a named zone. It costs nothing, since earlier releases' jars ask too. */
    static boolean areInUse() {
        return rulesOfCaller().isPresent();
    }

    private static ZoneTable rules() {
        Meter.charge(LOOKUP_STEPS, 0);
        return rulesOfCaller().orElseThrow();
    }

    private static Optional<ZoneTable> rulesOfCaller() {
        return STACK.walk(
                        frames -> frames.map(frame -> frame.getDeclaringClass().getClassLoader())
                                .filter(Source.class::isInstance)
                                .findFirst())
                .flatMap(loader -> ((Source) loader).zoneRules());
    }
}
