package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.server.HugePages.Mapping;
import org.junit.jupiter.api.Test;

class HugePagesTest {
    @Test
    void takesTheWholePagesOfTheHeapAndOfOtherMemoryThatIsInUse() {
        String smaps =
                entry("40000000000-40000800000 rw-s 00000000 00:01 7    /memfd:java_heap (deleted)", 8192, 0, 2048)
                        + entry("7f0000001000-7f0000500000 rwxp 00000000 00:00 0 ", 5000, 0, 0);

        assertThat(HugePages.worthCollapsing(smaps))
                .containsExactly(
                        new Mapping(0x400_0000_0000L, 0x400_0080_0000L),
                        new Mapping(0x7f00_0020_0000L, 0x7f00_0040_0000L));
    }

    @Test
    void leavesFilesStacksSmallMappingsAndWhatIsDone() {
        String smaps = entry("70000000-70800000 rw-p 00000000 fe:00 9    /data/file", 8192, 0, 0)
                + entry("7f0000000000-7f0004000000 rw-p 00000000 00:00 0 ", 120, 0, 0)
                + entry("7f1000001000-7f1000100000 rw-p 00000000 00:00 0 ", 1020, 0, 0)
                + entry("7f2000000000-7f2000400000 rw-p 00000000 00:00 0 ", 4096, 4096, 0)
                + entry("ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0    [vsyscall]", 0, 0, 0);

        assertThat(HugePages.worthCollapsing(smaps)).isEmpty();
    }

    private static String entry(String head, int resident, int huge, int shared) {
        return head + "\nSize:   4 kB\nRss:   " + resident + " kB\nPss:   0 kB\nAnonHugePages:   " + huge
                + " kB\nShmemPmdMapped:   " + shared + " kB\nVmFlags: rd wr\n";
    }
}
