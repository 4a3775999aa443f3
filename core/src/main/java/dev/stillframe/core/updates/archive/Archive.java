package dev.stillframe.core.updates.archive;

import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What an archive's folder held when it was listed, going by the names of its files. There is no index, so a mirror may copy the files
 * in any order.
 */
public final class Archive {
    private static final String MARK = "cluster-";
    private static final String SEE_LIST = ". `stillframe archive --list` shows what can be restored";

    /** What leads to a moment: a base, and every file from that base's frame on. The last is the moment's own. */
    public record Way(Base base, List<Moment> files) {
        public Moment moment() {
            return files.getLast();
        }
    }

    final Disk disk;
    private final List<Moment> moments = new ArrayList<>();
    private final SortedMap<Base, List<String>> bases =
            new TreeMap<>(Comparator.comparingLong(Base::series).thenComparingLong(Base::frame));
    private final List<String> clusters = new ArrayList<>();

    /** @param disk names each file by its path in the folder */
    public Archive(Disk disk) throws IOException {
        this.disk = disk;
        for (String name : disk.list()) {
            Moment.named(name).ifPresent(moments::add);
            Base.owning(name)
                    .ifPresent(base ->
                            bases.computeIfAbsent(base, _ -> new ArrayList<>()).add(name));
            if (name.matches(MARK + "\\w+")) {
                clusters.add(name.substring(MARK.length()));
            }
        }
        moments.sort(Comparator.comparingLong(Moment::number).thenComparingLong(Moment::frame));
        if (clusters.size() > 1) {
            throw new ArchiveRefusal("it has the files of several clusters, " + String.join(" and ", clusters)
                    + ". Give each cluster's archive, and each mirror, a folder of its own");
        }
    }

    /** The file whose name says that a folder is a cluster's. */
    static String markOf(String cluster) {
        return MARK + cluster;
    }

    public boolean exists() {
        return !clusters.isEmpty() || !moments.isEmpty() || !bases.isEmpty();
    }

    @Nullable
    String cluster() {
        return clusters.isEmpty() ? null : clusters.getFirst();
    }

    /** In the order of their saving. */
    public List<Moment> moments() {
        return Collections.unmodifiableList(moments);
    }

    /** From the oldest on, with those that a mirror has only in part. */
    public List<Base> bases() {
        return List.copyOf(bases.keySet());
    }

    List<String> filesOf(Base base) {
        return bases.getOrDefault(base, List.of());
    }

    boolean isFinished(Base base) {
        return filesOf(base).contains(base.manifest());
    }

    public Moment latest() {
        if (moments.isEmpty()) {
            throw new ArchiveRefusal("it holds no moment. `stillframe archive` saves them");
        }
        return moments.getLast();
    }

    public Moment atFrame(long frame) {
        return moments.stream()
                .filter(moment -> moment.frame() == frame)
                .findFirst()
                .orElseThrow(() -> new ArchiveRefusal("it has no moment with the frame " + frame));
    }

    /** The last moment that keeps P15 for a time. */
    public Moment at(Instant time) {
        long timeMs = time.toEpochMilli();
        int[] found = IntStream.range(0, moments.size())
                .filter(index -> moments.get(index).standsFor(timeMs))
                .toArray();
        if (found.length == 0) {
            throw new ArchiveRefusal("it has no moment for " + time + ", since " + whyNoneAt(timeMs) + SEE_LIST);
        }
        int last = found[found.length - 1];
        for (int index = found[0]; index < last; index++) {
            if (moments.get(index + 1).savedMs() < moments.get(index).savedMs()) {
                throw new ArchiveRefusal("its clock was set back, and showed " + time
                        + " twice. Give the frame of the one that you mean: "
                        + moments.get(found[0]).frame()
                        + " for the first time, or " + moments.get(last).frame() + " for the last");
            }
        }
        requireNext(last);
        return moments.get(last);
    }

    private String whyNoneAt(long timeMs) {
        Moment latest = latest();
        for (int index = 0; index + 1 < moments.size(); index++) {
            if (moments.get(index).savedMs() <= timeMs
                    && timeMs < moments.get(index + 1).savedMs()) {
                requireNext(index);
                return "none was saved from " + moments.get(index).time() + " to "
                        + moments.get(index + 1).time();
            }
        }
        return "its moments are from " + moments.getFirst().time() + " to " + latest.time();
    }

    /** The file that is missing may be the better moment for a time. */
    private void requireNext(int index) {
        long next = moments.get(index).number() + 1;
        if (index + 1 < moments.size() && moments.get(index + 1).number() > next) {
            throw missing(next);
        }
    }

    private static ArchiveRefusal missing(long number) {
        return ArchiveRefusal.missing(Moment.prefixOf(number) + "*.blocks");
    }

    /** From the newest base that serves the moment. A base that a mirror has not finished is passed over if there is another. */
    public Way wayTo(Moment moment) {
        List<Base> serving =
                bases().reversed().stream().filter(base -> base.serves(moment)).toList();
        if (serving.isEmpty()) {
            throw new ArchiveRefusal("no base leads to " + moment + ", since bases/ has no folder " + moment.series()
                    + "-* from before it" + SEE_LIST);
        }
        Base base = serving.stream()
                .filter(this::isFinished)
                .findFirst()
                .orElseThrow(() -> ArchiveRefusal.missing(serving.getFirst().manifest()));
        return new Way(base, filesFrom(base.frame(), moment));
    }

    /** The files of the blocks after one moment, up to another. */
    public List<Moment> between(Moment first, Moment last) {
        if (first.number() > last.number()) {
            throw new ArchiveRefusal(first + " is later than " + last);
        }
        if (first.series() != last.series()) {
            Moment end = moments.stream()
                    .filter(each -> each.series() == first.series())
                    .toList()
                    .getLast();
            throw new ArchiveRefusal("it lacks the changes just after " + end
                    + ", where it began a new series. Export those before and after that apart" + SEE_LIST);
        }
        return first.equals(last) ? List.of() : filesFrom(first.frame(), last);
    }

    private List<Moment> filesFrom(long frame, Moment last) {
        List<Moment> files = new ArrayList<>(List.of(last));
        // After a loss of power a mirror may have two files of one number, of which one leads nowhere.
        for (int index = moments.indexOf(last) - 1;
                index >= 0 && files.getLast().after() > frame;
                index--) {
            if (files.getLast().follows(moments.get(index))) {
                files.add(moments.get(index));
            }
        }
        if (files.getLast().after() > frame) {
            throw missing(files.getLast().number() - 1);
        }
        return List.copyOf(files.reversed());
    }
}
