package dev.stillframe.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The folder of a continuous backup: ordinary backups as bases, and a {@link MomentFile} for each moment. A moment can be restored
 * from a base of its series, and every file from that base's frame to its own. There is no index, so files may arrive in any order.
 */
public record Archive(Path path) {
    /** A time stands for the last moment before it, unless that is older than this. */
    private static final Duration REACH = Duration.ofSeconds(5);

    private static final int FILES_IN_A_FOLDER = 10_000;
    private static final Pattern BASE = Pattern.compile("(\\d{1,18})-(\\d{1,18})");
    private static final String SEE_LIST = ". `stillframe backup --list` shows what can be restored";

    record Base(long series, long frame) {
        boolean serves(Moment moment) {
            return series == moment.series() && frame <= moment.frame();
        }
    }

    public boolean exists() {
        return Files.isDirectory(blocks()) || Files.isDirectory(path.resolve("bases"));
    }

    Path blocks() {
        return path.resolve("blocks");
    }

    Path fileOf(Moment moment) {
        return folderOf(moment.number()).resolve(moment.fileName());
    }

    private Path folderOf(long number) {
        return blocks().resolve("%06d".formatted(number / FILES_IN_A_FOLDER));
    }

    Path folderOf(Base base) {
        return path.resolve("bases").resolve(base.series() + "-" + base.frame());
    }

    List<Moment> moments() {
        return namesIn(blocks()).stream()
                .flatMap(folder -> namesIn(blocks().resolve(folder)).stream())
                .flatMap(name -> Moment.named(name).stream())
                .sorted(Comparator.comparingLong(Moment::number))
                .toList();
    }

    List<Base> bases() {
        return namesIn(path.resolve("bases")).stream()
                .map(BASE::matcher)
                .filter(Matcher::matches)
                .map(name -> new Base(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .sorted(Comparator.comparingLong(Base::series).thenComparingLong(Base::frame))
                .toList();
    }

    /** The moment that {@code latest}, a frame's number or a time stands for. */
    public Moment find(String at) {
        List<Moment> moments = moments();
        if (moments.isEmpty()) {
            throw new ClusterException(path + " holds no moment. `stillframe backup --continuous` writes them");
        }
        if (at.equals("latest")) {
            return moments.getLast();
        }
        try {
            return moments.stream()
                    .filter(moment -> at.equals(Long.toString(moment.frame())))
                    .findFirst()
                    .orElseGet(() -> find(OffsetDateTime.parse(at).toInstant(), moments));
        } catch (DateTimeParseException _) {
            throw new ClusterException(
                    "'" + at
                            + "' is not a time with its zone, such as 2030-01-31T11:59:00Z, nor `latest`, nor the frame of a saved moment");
        }
    }

    private Moment find(Instant time, List<Moment> moments) {
        List<Moment> found = new ArrayList<>();
        String problem = "its moments are from " + moments.getFirst() + " to " + moments.getLast();
        for (int i = 0; i < moments.size(); i++) {
            Moment moment = moments.get(i);
            Moment next = moments.get(Math.min(i + 1, moments.size() - 1));
            if (moment.time().equals(time)) {
                found.add(moment);
            } else if (moment.time().isBefore(time) && next.time().isAfter(time)) {
                if (next.number() != moment.number() + 1) {
                    problem = missing(moment.number() + 1);
                } else if (moment.time().plus(REACH).isBefore(time)) {
                    problem = "it has a gap from " + moment + " to " + next;
                } else {
                    found.add(moment);
                }
            }
        }
        if (found.size() > 1) {
            throw new ClusterException(
                    "the backup's clock showed " + time + " more than once. Give --at the frame of one of " + found);
        }
        if (found.isEmpty()) {
            throw new ClusterException(path + " cannot be restored to " + time + ": " + problem + SEE_LIST);
        }
        return found.getFirst();
    }

    Base baseOf(Moment moment) {
        return bases().reversed().stream()
                .filter(base -> base.serves(moment))
                .findFirst()
                .orElseThrow(() -> new ClusterException(moment + " lies in a gap: " + path.resolve("bases")
                        + " has no base " + moment.series() + "-* from before it" + SEE_LIST));
    }

    /** The files that lead from a base to a moment. */
    List<Path> filesBetween(Base base, Moment last) {
        Map<Long, Moment> numbered = new HashMap<>();
        moments().forEach(moment -> numbered.put(moment.number(), moment));
        List<Moment> needed = new ArrayList<>(List.of(last));
        while (needed.getLast().after() > base.frame()) {
            long number = needed.getLast().number() - 1;
            Moment earlier = numbered.get(number);
            if (earlier == null) {
                throw new ClusterException(missing(number) + ". Copy it again, or restore to a moment before it");
            }
            needed.add(earlier);
        }
        return needed.reversed().stream().map(this::fileOf).toList();
    }

    private String missing(long number) {
        return "the file " + folderOf(number).resolve("%010d-*.blocks".formatted(number)) + " is missing";
    }

    /** A line for each span that can be restored, and for each gap. It goes by the files' names. */
    public List<String> describe() {
        List<Base> bases = bases().stream()
                .filter(base -> Backup.isFinished(folderOf(base)))
                .toList();
        List<String> lines = new ArrayList<>();
        Moment previous = null;
        Moment first = null;
        boolean wasWhole = false;
        for (Moment moment : moments()) {
            boolean follows = previous != null
                    && moment.number() == previous.number() + 1
                    && moment.series() == previous.series();
            boolean whole = (follows && wasWhole)
                    || bases.stream().anyMatch(base -> base.serves(moment) && base.frame() >= moment.after());
            if (previous != null && (!follows || previous.time().plus(REACH).isBefore(moment.time()))) {
                lines.add("gap         " + previous.time() + " to " + moment.time() + ": "
                        + (moment.number() == previous.number() + 1
                                ? "no moment was saved"
                                : missing(previous.number() + 1)));
                first = null;
            }
            if (first != null && whole == wasWhole) {
                lines.removeLast();
            } else {
                first = moment;
            }
            lines.add(
                    whole
                            ? "restorable  " + first.time() + " to " + moment.time()
                            : "gap         " + first.time() + " to " + moment.time()
                                    + ": no base leads to these moments");
            wasWhole = whole;
            previous = moment;
        }
        return lines;
    }

    /** Deletes what no moment from a time on needs. Bases go first, so a crash leaves none without its blocks. */
    void forgetBefore(Instant time) throws IOException {
        List<Moment> moments = moments();
        List<Base> bases = bases();
        for (Base base : bases.reversed()) {
            Moment first = moments.stream().filter(base::serves).findFirst().orElse(null);
            if (first != null && !first.time().isAfter(time) && Backup.isFinished(folderOf(base))) {
                for (Base older : bases.subList(0, bases.indexOf(base))) {
                    deleteBackup(folderOf(older));
                }
                for (Moment older : moments.subList(0, moments.indexOf(first))) {
                    Files.deleteIfExists(fileOf(older));
                    if ((older.number() + 1) % FILES_IN_A_FOLDER == 0
                            && namesIn(folderOf(older.number())).isEmpty()) {
                        Files.delete(folderOf(older.number()));
                    }
                }
                return;
            }
        }
    }

    static void deleteBackup(Path folder) throws IOException {
        for (String name : namesIn(folder)) {
            Files.delete(folder.resolve(name));
        }
        Files.deleteIfExists(folder);
    }

    private static List<String> namesIn(Path folder) {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw ClusterException.of("cannot list " + folder, e);
        }
    }
}
