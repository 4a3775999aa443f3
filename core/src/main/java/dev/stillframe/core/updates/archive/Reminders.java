package dev.stillframe.core.updates.archive;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells each group again and again what the archive has saved of it. A try is not enough for that, since it ends at the first group
 * that fails it, and the others may be serving on old disks. No group's reminders wait for another's.
 */
final class Reminders {
    private static final long PAUSE_MICROS = 250_000;

    private final Surroundings world;
    private final IntFunction<@Nullable AskArchive> questions;
    private final Set<Integer> underWay = new HashSet<>();

    /** @param questions gives a group's next reminder, or null to end them */
    Reminders(Surroundings world, IntFunction<@Nullable AskArchive> questions) {
        this.world = world;
        this.questions = questions;
    }

    void begin() {
        for (int group : world.topology().groupNumbers()) {
            if (underWay.add(group)) {
                remindLater(group, new Sources(world, group));
            }
        }
    }

    private void remindLater(int group, Sources source) {
        world.after(PAUSE_MICROS, () -> {
            AskArchive question = questions.apply(group);
            if (question == null) {
                underWay.remove(group);
            } else {
                source.ask(question, _ -> remindLater(group, source), _ -> {
                    source.change();
                    remindLater(group, source);
                });
            }
        });
    }
}
