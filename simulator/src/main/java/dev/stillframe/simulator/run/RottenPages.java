package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stretch of one page file that has been overwritten with other bytes. */
record RottenPages(String name, int position, byte[] sound, byte[] rotten) {
    /** Returns null if the disk has no pages. */
    static @Nullable RottenPages on(MemoryDisk disk, Dice dice) {
        List<String> names =
                disk.list().stream().filter(name -> name.startsWith("pages-")).toList();
        if (names.isEmpty()) {
            return null;
        }
        String name = dice.pick(names);
        try (DiskFile file = disk.open(name)) {
            int size = (int) file.size();
            byte[] sound = new byte[Math.min(size, dice.oneOf(1, 100, 4_096))];
            byte[] rotten = new byte[sound.length];
            int position = dice.random().nextInt(size - sound.length + 1);
            dice.random().nextBytes(rotten);
            file.read(position, sound, 0, sound.length);
            file.write(position, rotten, 0, rotten.length);
            file.sync();
            return new RottenPages(name, position, sound, rotten);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Puts the bytes back if they are still there, so that damage which nobody has met has an end too. */
    void undo(MemoryDisk disk) {
        if (!disk.list().contains(name)) {
            return;
        }
        try (DiskFile file = disk.open(name)) {
            byte[] found = new byte[Math.clamp(file.size() - position, 0, rotten.length)];
            file.read(Math.min(position, file.size()), found, 0, found.length);
            if (Arrays.equals(found, rotten)) {
                file.write(position, sound, 0, sound.length);
                file.sync();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
