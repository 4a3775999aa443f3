package dev.stillframe.simulator.run;

import dev.stillframe.core.updates.archive.Archive;
import dev.stillframe.core.updates.archive.ArchiveRefusal;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.SimulatedArchive;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * In some seeds, keeps an archive through all of a run's faults, and kills it now and then. Afterwards it checks P15 at random times. It
 * has dice of its own, so the other seeds do not depend on it.
 */
final class Archivists {
    private static final int ONE_SEED_IN = 3;
    private static final int TIMES = 30;

    /** An update with its stamp, and a time of the timeline before it was first sent, and one after it was acknowledged. */
    record Witnessed(long stamp, long sentMicros, long acknowledgedMicros) {}

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Consumer<Violation> violations;
    private final Dice dice;
    private final SimulatedArchive archive;
    private final boolean wanted;
    private long startMicros;
    private boolean calm;

    Archivists(SimulatedCluster cluster, long seed, Coverage coverage, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.violations = violations;
        this.dice = new Dice(new SplittableRandom(Long.rotateLeft(seed, 23)));
        this.wanted = dice.between(1, ONE_SEED_IN) == 1;
        this.archive = new SimulatedArchive(
                cluster,
                dice.random().nextLong(),
                Duration.ofSeconds(dice.oneOf(5, 3_600)),
                Duration.ofSeconds(dice.oneOf(2, 3_600, 3_600)));
    }

    /** Returns once there is something to restore, so that the faults meet an archive at work. */
    void start() {
        if (wanted) {
            startMicros = cluster.timeline().nowMicros();
            archive.start();
            awaitMoment();
            strikeLater();
        }
    }

    /** Once the faults are over, the archive must go on by itself. */
    void stop() {
        calm = true;
        if (wanted) {
            if (!archive.isRunning()) {
                archive.start();
            }
            awaitMoment();
            archive.kill();
            coverage.add(
                    "archive_series",
                    archive.read().moments().stream()
                            .map(Moment::series)
                            .distinct()
                            .count());
        }
    }

    /** Returns the moments of some times, in order. Whatever such a moment is asked for, it must give. */
    List<Moment> check(List<Witnessed> updates) {
        SortedSet<Moment> found = new TreeSet<>(Comparator.comparingLong(Moment::number));
        Archive files = archive.read();
        for (int each = 0; wanted && each < TIMES; each++) {
            long micros = dice.random().nextLong(startMicros, cluster.timeline().nowMicros());
            Moment moment = restorableAt(files, archive.timeAt(micros));
            coverage.add(moment == null ? "archive_times_refused" : "archive_times", 1);
            if (moment != null) {
                found.add(moment);
                updates.stream()
                        .filter(update -> update.stamp() <= moment.frame()
                                ? update.sentMicros() > micros
                                : archive.timeAt(update.acknowledgedMicros()).toEpochMilli() < moment.askedMs()
                                        || update.acknowledgedMicros() <= micros - 3_000_000)
                        .limit(1)
                        .forEach(update -> violations.accept(new Violation(
                                Rule.RESTORE_KEEPS_ITS_TIME,
                                "the time " + micros + " gave " + moment + ", despite " + update)));
            }
        }
        return List.copyOf(found);
    }

    /** The updates that were answered, each from its key's first try on. */
    static List<Witnessed> witnessedIn(List<Operation> operations) {
        Map<String, Long> firstSent = new HashMap<>();
        operations.forEach(each -> firstSent.merge(
                String.valueOf(each.call().idempotencyKey()), each.span().fromMicros(), Math::min));
        List<Witnessed> updates = new ArrayList<>();
        for (Operation each : operations) {
            if (each.call().argument().updates() && each.reply() instanceof Reply.Answered answer) {
                String key = each.call().idempotencyKey();
                long sentMicros = key == null ? each.span().fromMicros() : Objects.requireNonNull(firstSent.get(key));
                updates.add(new Witnessed(
                        answer.frame().stamp(), sentMicros, each.span().toMicros()));
            }
        }
        return updates;
    }

    /** What {@code restore --at} works out for a few of some moments. */
    List<SimulatedBackup> backupsOf(List<Moment> moments) {
        List<SimulatedBackup> backups =
                someOf(moments).stream().map(archive::backupAt).toList();
        coverage.add("archive_replays", backups.size());
        return backups;
    }

    SimulatedArchive archive() {
        return archive;
    }

    /** A few of some moments, in order. */
    List<Moment> someOf(List<Moment> moments) {
        return dice.some(moments, 3).stream()
                .sorted(Comparator.comparingLong(Moment::number))
                .toList();
    }

    /** Runs something often, for as long as the archive meets faults. */
    void meanwhile(Runnable action) {
        if (wanted && !calm) {
            action.run();
            cluster.timeline().after(50_000, () -> meanwhile(action));
        }
    }

    private void awaitMoment() {
        long sinceMs = archive.now().toEpochMilli();
        for (int tries = 0; ; tries++) {
            cluster.timeline().runFor(200_000);
            Moment moment = restorableAt(archive.read(), archive.now());
            if (moment != null && moment.askedMs() >= sinceMs) {
                return;
            }
            if (tries == 300) {
                violations.accept(new Violation(Rule.RECOVERS, "the archive does not go on: " + archive.said()));
                return;
            }
        }
    }

    /** Only a time that has no moment or no base may be refused. */
    private static @Nullable Moment restorableAt(Archive files, Instant time) {
        try {
            return files.wayTo(files.at(time)).moment();
        } catch (ArchiveRefusal e) {
            if (String.valueOf(e.getMessage()).matches("(it has no moment|it holds no moment|no base leads).*")) {
                return null;
            }
            throw e;
        }
    }

    private void strikeLater() {
        cluster.timeline().after(dice.duration(500, 20_000), () -> {
            if (!calm) {
                coverage.add("archive_deaths", 1);
                archive.kill();
                cluster.timeline().after(dice.duration(10, 3_000), () -> {
                    if (!calm) {
                        archive.start();
                        strikeLater();
                    }
                });
            }
        });
    }
}
