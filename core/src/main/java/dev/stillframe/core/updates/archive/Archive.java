package dev.stillframe.core.updates.archive;

import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an archive's folder held when it was listed, going by the names of its files. There is no index, so a mirror may copy the files
 * in any order.
 *
 * <p>A mirror may have several histories of one cluster, as when the archive began again on an empty disk, or went on from a copy. Their
 * numbers repeat, so only {@link Moment#follows} says that two files belong together.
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
    private final Map<Base, List<String>> files = new HashMap<>();
    private final List<Base> bases = new ArrayList<>();
    private final List<String> clusters = new ArrayList<>();

    /** @param disk names each file by its path in the folder */
    public Archive(Disk disk) throws IOException {
        this.disk = disk;
        for (String name : disk.list()) {
            Moment.named(name).ifPresent(moments::add);
            Base.owning(name)
                    .ifPresent(base ->
                            files.computeIfAbsent(base, _ -> new ArrayList<>()).add(name));
            if (name.matches(MARK + "\\w+")) {
                clusters.add(name.substring(MARK.length()));
            }
        }
        moments.sort(Comparator.comparingLong(Moment::number).thenComparingLong(Moment::frame));
        bases.addAll(files.keySet());
        bases.sort(Comparator.comparingLong(Base::series).thenComparingLong(Base::frame));
        if (IntStream.range(1, moments.size()).anyMatch(next -> areApart(moments.get(next - 1), moments.get(next)))) {
            moments.sort(Comparator.comparingLong(Moment::frame));
            bases.sort(Comparator.comparingLong(Base::frame));
        }
        if (clusters.size() > 1) {
            throw new ArchiveRefusal("it has the files of several clusters, " + String.join(" and ", clusters)
                    + ". Give each cluster's archive, and each mirror, a folder of its own");
        }
    }

    /**
     * Whether the higher number is of the older moment. Within one history, frames go back only at a new series, when the whole cluster has
     * gone back, and the archive's clock goes on then.
     */
    private static boolean areApart(Moment lower, Moment higher) {
        return higher.frame() < lower.frame()
                && (higher.series() == lower.series() || higher.savedMs() < lower.savedMs());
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
        return Collections.unmodifiableList(bases);
    }

    List<String> filesOf(Base base) {
        return files.getOrDefault(base, List.of());
    }

    /** The name of a file that a base should have and lacks, if there is one. */
    Optional<String> lackOf(Base base) {
        return Stream.concat(Stream.of(base.manifest()), groupsOf(base).stream().map(base::fileOf))
                .filter(name -> !filesOf(base).contains(name))
                .findFirst();
    }

    /** A series keeps its groups, so the first moment that the base serves names them. */
    private Set<Integer> groupsOf(Base base) {
        Moment first = moments.stream().filter(base::serves).findFirst().orElse(null);
        if (first == null) {
            return Set.of();
        }
        try (MomentFile file = MomentFile.open(disk, first)) {
            return file.end().headers().keySet();
        } catch (IOException | ArchiveRefusal _) {
            return Set.of(); // Every way from this base begins with that file, and names it when it is read.
        }
    }

    /** The place of the moment whose file comes just before that of the moment at this place, or -1. */
    int predecessorOf(int index) {
        Moment moment = moments.get(index);
        for (int earlier = index - 1; earlier >= 0 && moments.get(earlier).frame() >= moment.after(); earlier--) {
            if (moment.follows(moments.get(earlier))) {
                return earlier;
            }
        }
        return -1;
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
        if (lacksNext(index)) {
            throw missing(moments.get(index).number() + 1);
        }
    }

    boolean lacksNext(int index) {
        long next = moments.get(index).number() + 1;
        return index + 1 < moments.size()
                && moments.get(index + 1).number() > next
                && moments.subList(index, moments.size()).stream().noneMatch(later -> later.number() == next);
    }

    private static ArchiveRefusal missing(long number) {
        return ArchiveRefusal.missing(Moment.prefixOf(number) + "*.blocks");
    }

    /** From the newest base that leads to the moment. A base that a mirror has not finished is passed over if there is another. */
    public Way wayTo(Moment moment) {
        List<Base> serving =
                bases.reversed().stream().filter(base -> base.serves(moment)).toList();
        List<Moment> chain = chainTo(
                moment, serving.isEmpty() ? moment.frame() : serving.getLast().frame());
        long reach = chain.getFirst().after();
        List<Base> leading =
                serving.stream().filter(base -> base.frame() >= reach).toList();
        for (Base base : leading) {
            if (lackOf(base).isEmpty()) {
                return new Way(base, chainTo(moment, base.frame()));
            }
        }
        if (!leading.isEmpty()) {
            throw ArchiveRefusal.missing(lackOf(leading.getFirst()).orElseThrow());
        }
        if (!serving.isEmpty() && chain.getFirst().number() > moment.series()) {
            throw missing(chain.getFirst().number() - 1);
        }
        throw new ArchiveRefusal("no base leads to " + moment + ", since bases/ has no folder " + moment.series()
                + "-* from before it" + SEE_LIST);
    }

    /** The files of the blocks after one moment, up to another. */
    public List<Moment> between(Moment first, Moment last) {
        if (moments.indexOf(first) > moments.indexOf(last)) {
            throw new ArchiveRefusal(first + " is later than " + last);
        }
        if (first.equals(last)) {
            return List.of();
        }
        List<Moment> chain = chainTo(last, first.frame());
        Moment begin = chain.getFirst();
        if (begin.follows(first)) {
            return chain;
        }
        if (first.series() == last.series() && begin.after() > first.frame() && begin.number() > begin.series()) {
            throw missing(begin.number() - 1);
        }
        throw new ArchiveRefusal("it lacks the changes just after " + endOfChainFrom(first)
                + ", where it began a new series. Export those before and after that apart" + SEE_LIST);
    }

    /** The files that lead to a moment, from a frame on, or from as early as they go. */
    private List<Moment> chainTo(Moment last, long frame) {
        List<Moment> chain = new ArrayList<>(List.of(last));
        for (int index = moments.lastIndexOf(last);
                index >= 0 && chain.getLast().after() > frame; ) {
            index = predecessorOf(index);
            if (index >= 0) {
                chain.add(moments.get(index));
            }
        }
        return List.copyOf(chain.reversed());
    }

    private Moment endOfChainFrom(Moment first) {
        Moment end = first;
        for (Moment moment : moments) {
            end = moment.follows(end) ? moment : end;
        }
        return end;
    }
}
