package dev.stillframe.client;

import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the calls of updates. A name ends with the cluster and a date on that cluster's clock, so that no try can outlast the
 * record that its call was settled. A wrong guess at either costs only a retry.
 */
final class CallNames {
    /** A call cannot be settled before its date, so the date errs toward the past. */
    private static final long BACKDATING_MICROS = 120_000_000;

    private static final Pattern CORRECTION = Pattern.compile("@([0-9a-f]{16}):([0-9]{1,18})$");

    private volatile String cluster = "";
    private volatile long leadMicros;

    String next() {
        long date = Math.max(0, wallMicros() + leadMicros - BACKDATING_MICROS);
        return Long.toHexString(ThreadLocalRandom.current().nextLong()) + "@" + cluster + ":" + date;
    }

    void hear(long frame) {
        leadMicros = frame - wallMicros();
    }

    /** Returns whether the call needs a new name. */
    boolean isOutdatedBy(Attempt.Refused refusal) {
        Matcher told = CORRECTION.matcher(refusal.message());
        if (refusal.code() != Code.CONFLICT || !told.find()) {
            return false;
        }
        cluster = told.group(1);
        hear(Long.parseLong(told.group(2)));
        return true;
    }

    /** Whether a name that this refusal has outdated is taken once its date comes. Any other stays refused. */
    static boolean mayYetBeTaken(Attempt.Refused refusal) {
        return refusal.message().contains("dated ahead");
    }

    private static long wallMicros() {
        return System.currentTimeMillis() * 1000;
    }
}
