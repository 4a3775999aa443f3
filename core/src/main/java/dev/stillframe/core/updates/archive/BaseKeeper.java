package dev.stillframe.core.updates.archive;

import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a base leads to the newest moment, and has what is too old deleted. It counts on a base only once this process has read
 * it whole, and only while all that leads from it is still there. The archiver's thread owns it.
 */
final class BaseKeeper {
    private static final long LEAST_PAUSE_MICROS = 1_000_000;
    private static final long MOST_PAUSE_MICROS = 16_000_000;
    private static final long MOST_ROUND_MICROS = 600_000_000;

    private final Surroundings world;
    private final Disk disk;
    private final Duration keep;
    private final Duration baseEvery;

    /** The newest from which every later moment of its series can be replayed. */
    private @Nullable Base base;

    private @Nullable Moment newest;
    private long baseAt;
    private long pauseMicros = LEAST_PAUSE_MICROS;
    private long failures;
    private boolean tidies;

    BaseKeeper(Surroundings world, Disk disk, Duration keep, Duration baseEvery) {
        this.world = world;
        this.disk = disk;
        this.keep = keep;
        this.baseEvery = baseEvery;
        this.baseAt = world.monotonicMicros();
    }

    /** How many tries at a base have failed since the last that succeeded. */
    long failures() {
        return failures;
    }

    boolean leadsTo(Moment moment) {
        return base != null && base.serves(moment);
    }

    /** Reads all that leads to an earlier process's last moment, since the folder may be an unfinished copy. No base is taken meanwhile. */
    void resume(Archive archive, Moment saved) {
        baseAt = Long.MAX_VALUE;
        world.runAside(() -> {
            Base sound = soundBaseOf(archive, saved);
            world.after(0, () -> {
                base = sound;
                baseAt = world.monotonicMicros();
            });
        });
    }

    private @Nullable Base soundBaseOf(Archive archive, Moment saved) {
        try {
            Archive.Way way = archive.wayTo(saved);
            world.readWhole(way.base());
            for (Moment moment : way.files()) {
                try (MomentFile file = MomentFile.open(disk, moment)) {
                    file.check();
                }
            }
            return way.base();
        } catch (IOException | ArchiveRefusal e) {
            world.say("a new base is needed: " + e.getMessage());
            return null;
        }
    }

    /** A base is taken only once its series has a moment, so the blocks after it are being saved, however long the copy takes. */
    void saved(Moment moment, Collection<Integer> groups) {
        Base held = base;
        if (held != null && held.serves(moment)) {
            Stream<String> previous = Optional.ofNullable(newest).filter(held::serves).map(Moment::fileName).stream();
            Stream.of(previous, Stream.of(held.manifest()), groups.stream().map(held::fileOf))
                    .flatMap(names -> names)
                    .filter(name -> !world.has(name))
                    .findFirst()
                    .ifPresent(name -> distrust(held, name + " is missing"));
        }
        newest = moment;
        boolean due = base == null
                || base.series() != moment.series()
                || (moment.frame() - base.frame()) / 1000 >= baseEvery.toMillis();
        if (due && world.monotonicMicros() >= baseAt) {
            baseAt = Long.MAX_VALUE;
            world.takeBase(moment.series(), this::took, this::failed);
        }
    }

    private void distrust(Base unfit, String why) {
        if (unfit.equals(base)) {
            world.say("a new base is needed: " + why);
            base = null;
        }
    }

    private void took(Base taken) {
        world.say("took the base " + taken.folder());
        base = taken;
        failures = 0;
        pauseMicros = LEAST_PAUSE_MICROS;
        baseAt = world.monotonicMicros();
    }

    private void failed(String why) {
        world.say("cannot take a base, and will try again: " + why);
        failures++;
        world.refreshTopology();
        baseAt = world.monotonicMicros() + pauseMicros;
        pauseMicros = Math.min(2 * pauseMicros, MOST_PAUSE_MICROS);
    }

    /** Called once the folder is known to be this cluster's. From then on it needs no save to succeed, since it may be what frees the room. */
    void beginTidying() {
        if (!tidies) {
            tidies = true;
            startRound();
        }
    }

    private void startRound() {
        // A listing may overlook the files that are written meanwhile, so it is held to those from before.
        Base held = base;
        Moment moment = newest;
        world.runAside(() -> {
            try {
                var archive = new Archive(disk);
                if (held != null && moment != null && held.serves(moment)) {
                    checkWay(archive, held, moment);
                }
                Retention.apply(archive, keep.toMillis(), this::isSound);
            } catch (IOException | ArchiveRefusal e) {
                world.say("cannot delete old files, and will try again: " + e.getMessage());
            }
            world.after(Math.min(MOST_ROUND_MICROS, keep.toMillis() * 100), this::startRound);
        });
    }

    private void checkWay(Archive archive, Base held, Moment moment) {
        try {
            var _ = archive.wayTo(moment);
        } catch (ArchiveRefusal e) {
            world.after(0, () -> distrust(held, String.valueOf(e.getMessage())));
        }
    }

    private boolean isSound(Base candidate) {
        try {
            world.readWhole(candidate);
            return true;
        } catch (IOException e) {
            world.say("keeps the files before " + candidate.folder() + ", which cannot take their place: "
                    + e.getMessage());
            world.after(0, () -> distrust(candidate, String.valueOf(e.getMessage())));
            return false;
        }
    }
}
