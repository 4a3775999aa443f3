package dev.stillframe.core.runtime.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemoryDiskTest {
    @Test
    void aCrashKeepsWhatWasSyncedAndLosesOrTearsTheRest() throws IOException {
        Set<String> seen = new HashSet<>();
        for (int seed = 0; seed < 200; seed++) {
            MemoryDisk disk = diskWithSyncedFile();
            append(disk.open("a"), "xy");
            disk.crash(new SplittableRandom(seed));
            seen.add(contents(disk));
        }
        assertThat(seen).contains("safe", "safex", "safe\0y", "safexy").allMatch(text -> text.startsWith("safe"));
    }

    @Test
    void unsyncedChangesToTheFolderSurviveInAnyCombination() throws IOException {
        Set<List<String>> seen = new HashSet<>();
        for (int seed = 0; seed < 50; seed++) {
            MemoryDisk disk = diskWithSyncedFile();
            disk.open("c").sync();
            disk.rename("a", "b");
            disk.crash(new SplittableRandom(seed));
            seen.add(disk.list());
        }
        assertThat(seen).containsOnly(List.of("a"), List.of("b"), List.of("a", "c"), List.of("b", "c"));
    }

    @Test
    void aFileFromBeforeACrashNoLongerReachesTheDisk() throws IOException {
        MemoryDisk disk = diskWithSyncedFile();
        DiskFile stale = disk.open("a");
        disk.crash(new SplittableRandom(1));
        append(stale, "late");
        assertThat(contents(disk)).isEqualTo("safe");
    }

    @Test
    void corruptionOutlastsACrashAndSparesACopy() throws IOException {
        MemoryDisk disk = diskWithSyncedFile();
        MemoryDisk copy = disk.copy();
        disk.corrupt(new SplittableRandom(1));
        disk.crash(new SplittableRandom(1));
        assertThat(contents(disk)).hasSize(4).isNotEqualTo("safe");
        assertThat(contents(copy)).isEqualTo("safe");
    }

    private static MemoryDisk diskWithSyncedFile() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        append(disk.open("a"), "safe");
        disk.open("a").sync();
        disk.syncFolder();
        return disk;
    }

    private static void append(DiskFile file, String text) throws IOException {
        file.write(file.size(), text.getBytes(ISO_8859_1), 0, text.length());
    }

    private static String contents(MemoryDisk disk) throws IOException {
        byte[] bytes = new byte[(int) disk.open("a").size()];
        disk.open("a").read(0, bytes, 0, bytes.length);
        return new String(bytes, ISO_8859_1);
    }
}
