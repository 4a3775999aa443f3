package dev.stillframe.core.updates.archive;

import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A frame that an archive has saved. All of this is in the name of its {@link MomentFile}, and the times are by the archive's clock.
 *
 * @param number counts the folder's moments, so that a missing file shows
 * @param series the number of the first moment since which no block has been left out
 * @param after the file has every block that is stamped after this, up to the frame
 * @param askedMs the frame holds every update that was acknowledged before this time
 * @param savedMs it holds none that was sent after this time
 */
public record Moment(long number, long series, long after, long frame, long askedMs, long savedMs) {
    /** P15: for how long before its time a restore may lack acknowledged updates. */
    public static final long REACH_MS = 3_000;

    private static final int FILES_IN_A_FOLDER = 10_000;
    private static final Pattern NAME =
            Pattern.compile("blocks/\\d+/(\\d{1,18})" + "-(\\d{1,18})".repeat(5) + "\\.blocks");

    static Optional<Moment> named(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            return Optional.empty();
        }
        long[] fields = IntStream.rangeClosed(1, parts.groupCount())
                .mapToLong(part -> Long.parseLong(parts.group(part)))
                .toArray();
        return Optional.of(new Moment(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]));
    }

    /** What the name of a number's file begins with. */
    static String prefixOf(long number) {
        return String.format(Locale.ROOT, "blocks/%06d/%010d-", number / FILES_IN_A_FOLDER, number);
    }

    public String fileName() {
        return prefixOf(number) + series + "-" + after + "-" + frame + "-" + askedMs + "-" + savedMs + ".blocks";
    }

    public Instant time() {
        return Instant.ofEpochMilli(savedMs);
    }

    /** The latest time that it may stand for. */
    long reachMs() {
        return askedMs + REACH_MS;
    }

    boolean standsFor(long timeMs) {
        return savedMs <= timeMs && timeMs <= reachMs();
    }

    /** Whether no block lies between an earlier moment's file and its own. */
    boolean follows(Moment earlier) {
        return number == earlier.number + 1 && series == earlier.series && after == earlier.frame;
    }

    @Override
    public String toString() {
        return time() + " (frame " + frame + ")";
    }
}
