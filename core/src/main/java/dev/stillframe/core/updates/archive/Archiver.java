package dev.stillframe.core.updates.archive;

import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Saves a {@link Moment} each second, and has a {@link BaseKeeper} do the rest. All that it must remember is in its last file,
 * so it may be killed at any point. One thread owns it.
 */
public final class Archiver {
    /** What the names of unfinished files begin with. Only they are ever written to. */
    public static final String DRAFT = ".partial-";

    private static final long INTERVAL_MICROS = 1_000_000;
    private static final long LEAST_INTERVAL_MICROS = 125_000;
    private static final long RETRY_MICROS = 250_000;
    private static final long REMINDER_MICROS = 60_000_000;

    private final Surroundings world;
    private final Disk disk;
    private final BaseKeeper bases;
    private final Reminders reminders;
    private final Map<Integer, Sources> sources = new HashMap<>();

    private @Nullable String cluster;
    private long number = 1;

    /** With the headers at its frame. Null while a series has yet to begin. */
    private @Nullable Moment last;

    private Map<Integer, Header> headers = Map.of();

    /** Whether its last try saved a moment. Only that shows that no group has gone back. */
    private boolean inTouch;

    private boolean stopped;

    private long intervalMicros = INTERVAL_MICROS;

    /** Until when a try follows the last moment with no delay of the archive's own. */
    private long punctualUntil = Long.MIN_VALUE;

    private long restorableAt;
    private long remindAt;
    private String trouble = "";

    public Archiver(Surroundings world, Disk disk, Duration keep, Duration baseEvery) {
        this.world = world;
        this.disk = disk;
        this.bases = new BaseKeeper(world, disk, keep, baseEvery);
        this.reminders = new Reminders(world, this::reminderOf);
    }

    /** Goes on from what the folder holds. */
    public void start() throws IOException {
        var archive = new Archive(disk);
        cluster = archive.cluster();
        if (cluster == null && archive.exists()) {
            throw new ArchiveRefusal("it lacks the file " + Archive.markOf("*") + ", which says whose archive it is");
        }
        restorableAt = world.monotonicMicros();
        // A loss of power may have left a base without any moment of its series.
        number = archive.bases().isEmpty() ? 1 : archive.bases().getLast().series() + 1;
        if (!archive.moments().isEmpty() && archive.latest().number() + 1 >= number) {
            resume(archive, archive.latest());
        }
        reminders.begin();
        save();
    }

    static String unwritable(IOException e) {
        return "the folder cannot be written: " + e.getMessage();
    }

    private void resume(Archive archive, Moment saved) throws IOException {
        number = saved.number() + 1;
        restorableAt -= 1000 * Math.max(0, world.wallMillis() - saved.askedMs());
        try (MomentFile file = MomentFile.open(disk, saved)) {
            file.check();
            headers = file.end().headers();
            last = saved;
            world.say("going on from " + saved);
            bases.resume(archive, saved);
        } catch (ArchiveRefusal e) {
            world.say("a new base is needed: " + e.getMessage());
        }
    }

    private void save() {
        new Saving().start();
    }

    private void retry(String why) {
        long now = world.monotonicMicros();
        if (trouble.isEmpty() || now >= remindAt) {
            world.say("cannot save a moment, and will keep trying: " + why);
            remindAt = now + REMINDER_MICROS;
        }
        trouble = why;
        world.refreshTopology();
        tryAgain();
    }

    /** Follows every try that saved nothing. */
    private void tryAgain() {
        inTouch = false;
        reminders.begin();
        world.after(RETRY_MICROS, this::save);
    }

    private AskArchive.@Nullable Saved savedOf(int group) {
        Header header = headers.get(group);
        return inTouch || cluster == null || header == null ? null : new AskArchive.Saved(cluster, header.stamp());
    }

    private @Nullable AskArchive reminderOf(int group) {
        AskArchive.Saved saved = savedOf(group);
        return saved == null || stopped
                ? null
                : new AskArchive(AskArchive.NEWEST, progressAt(world.monotonicMicros()), saved);
    }

    private AskArchive.Progress progressAt(long micros) {
        return new AskArchive.Progress((micros - restorableAt) / 1000, bases.failures());
    }

    private final class Saving implements MomentTry.Listener {
        private final MomentDraft draft = new MomentDraft(disk);
        private final long begunAt = world.monotonicMicros();
        private final long begunMs = world.wallMillis();

        void start() {
            var attempt = new MomentTry(
                    world,
                    group -> sources.computeIfAbsent(group, _ -> new Sources(world, group)),
                    draft,
                    progressAt(begunAt),
                    this);
            if (last == null) {
                attempt.begin();
            } else {
                attempt.follow(last.frame(), headers);
            }
        }

        @Override
        public boolean accepts(String offering) {
            if (cluster == null || cluster.equals(offering)) {
                bases.beginTidying();
                return true;
            }
            refuse(
                    "it is the archive of another cluster. Give each cluster a folder of its own, also one that was restored");
            return false;
        }

        @Override
        public AskArchive.@Nullable Saved savedOf(int group) {
            return Archiver.this.savedOf(group);
        }

        private void refuse(String why) {
            closeDraft();
            stopped = true;
            world.refuse(why);
        }

        @Override
        public void gathered(long after, FrameOffer offer, SortedMap<Integer, Header> reached) {
            if (cluster != null && !world.has(Archive.markOf(cluster))) {
                refuse("its file " + Archive.markOf(cluster)
                        + " has gone. If its volume has gone too, mount that again");
                return;
            }
            // A clock that was set meanwhile, or a machine that slept, must not make the moment seem fresher.
            long savedMs = Math.max(begunMs, world.wallMillis() + 1);
            long askedMs =
                    Math.min(begunMs, world.wallMillis() - Math.ceilDiv(world.monotonicMicros() - begunAt, 1000));
            var moment =
                    new Moment(number, last == null ? number : last.series(), after, offer.frame(), askedMs, savedMs);
            try {
                mark(offer.cluster());
                draft.finish(moment, new MomentFile.End(offer.settings(), reached));
                // The file has its name, so its number is taken even if the sync fails.
                number++;
                last = moment;
                headers = reached;
                inTouch = true;
                disk.syncFolder();
            } catch (IOException e) {
                failed(unwritable(e));
                return;
            }
            closeDraft();
            if (!trouble.isEmpty()) {
                world.say("saving again, from " + moment);
                trouble = "";
            }
            bases.saved(moment, reached.keySet());
            restorableAt = bases.leadsTo(moment) ? begunAt : restorableAt;
            punctualUntil = world.monotonicMicros() + 2 * intervalMicros;
            world.after(Math.max(0, begunAt + intervalMicros - world.monotonicMicros()), Archiver.this::save);
        }

        @Override
        public void broken(String why) {
            closeDraft();
            world.say("beginning a new series, with a new base, since " + why);
            last = null;
            tryAgain();
        }

        /** Otherwise a group that writes more in a second than its replicas keep would end every series at once. */
        @Override
        public void outrun(String why) {
            if (world.monotonicMicros() <= punctualUntil && intervalMicros > LEAST_INTERVAL_MICROS) {
                intervalMicros /= 2;
                world.say("saving every " + intervalMicros / 1000
                        + " ms from now on, since the replicas keep so few blocks");
            }
            broken(why);
        }

        @Override
        public void failed(String why) {
            closeDraft();
            retry(why);
        }

        private void mark(String name) throws IOException {
            if (cluster == null) {
                disk.open(DRAFT + "mark").close();
                disk.rename(DRAFT + "mark", Archive.markOf(name));
                disk.syncFolder();
                cluster = name;
            }
        }

        private void closeDraft() {
            try {
                draft.close();
            } catch (IOException e) {
                world.say(unwritable(e));
            }
        }
    }
}
