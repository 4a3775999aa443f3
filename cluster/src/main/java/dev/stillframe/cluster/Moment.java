package dev.stillframe.cluster;

import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A frame that a continuous backup has saved. All of this is in the name of its {@link MomentFile}.
 *
 * @param number counts the folder's moments, so that a missing file shows
 * @param series the number of the first moment since which no block has been left out
 * @param after the file has every block that is stamped after this, up to the frame
 * @param time by the backup's own clock, when it had all those blocks. So the frame holds nothing that happened later
 */
public record Moment(long number, long series, long after, long frame, Instant time) {
    private static final Pattern NAME =
            Pattern.compile("(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.blocks");

    static Optional<Moment> named(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? Optional.of(new Moment(
                        Long.parseLong(parts.group(1)),
                        Long.parseLong(parts.group(2)),
                        Long.parseLong(parts.group(3)),
                        Long.parseLong(parts.group(4)),
                        Instant.ofEpochMilli(Long.parseLong(parts.group(5)))))
                : Optional.empty();
    }

    String fileName() {
        return "%010d-%d-%d-%d-%d.blocks".formatted(number, series, after, frame, time.toEpochMilli());
    }

    @Override
    public String toString() {
        return time + " (frame " + frame + ")";
    }
}
