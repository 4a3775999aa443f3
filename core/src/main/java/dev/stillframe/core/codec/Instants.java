package dev.stillframe.core.codec;

import java.time.Instant;
import java.time.LocalDate;

/** Writes the text of an instant of the years 1970 to 9999 as {@link Instant#toString} does, but makes no string. */
final class Instants {
    private static final long SECONDS_TO_YEAR_10000 = 253_402_300_800L;
    private static final int SECONDS_PER_DAY = 86_400;

    private Instants() {}

    static boolean isOrdinary(Instant instant) {
        return instant.getEpochSecond() >= 0 && instant.getEpochSecond() < SECONDS_TO_YEAR_10000;
    }

    /** As a JSON string, for an ordinary one. */
    static void print(Instant instant, JsonOutput out) {
        LocalDate day = LocalDate.ofEpochDay(instant.getEpochSecond() / SECONDS_PER_DAY);
        int second = (int) (instant.getEpochSecond() % SECONDS_PER_DAY);
        int nanos = instant.getNano();
        byte[] into = out.buffer();
        int at = out.positionBeforeSlack();
        at = part('"', day.getYear(), 10_000, into, at);
        at = part('-', day.getMonthValue(), 100, into, at);
        at = part('-', day.getDayOfMonth(), 100, into, at);
        at = part('T', second / 3600, 100, into, at);
        at = part(':', second / 60 % 60, 100, into, at);
        at = part(':', second % 60, 100, into, at);
        if (nanos != 0) {
            int unit = nanos % 1_000_000 == 0 ? 1_000_000 : nanos % 1000 == 0 ? 1000 : 1;
            at = part('.', nanos / unit, 1_000_000_000 / unit, into, at);
        }
        into[at] = 'Z';
        into[at + 1] = '"';
        out.moveTo(at + 2);
    }

    /** Writes a mark, and a number with all the digits that one below a power of ten can have. The mark replaces that power's 1. */
    private static int part(char mark, int number, int power, byte[] into, int at) {
        int end = Digits.write(power + number, into, at);
        into[at] = (byte) mark;
        return end;
    }
}
