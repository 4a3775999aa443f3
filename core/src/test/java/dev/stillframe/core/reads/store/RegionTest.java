package dev.stillframe.core.reads.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class RegionTest {
    private static final long LIMIT_BYTES = 512 << 20;

    /** Fills a store that is far larger than its process may be, and prints what it holds and says that it can hold. */
    public static final class Filling {
        private Filling() {}

        public static void main(String[] arguments) {
            var cells = new Cells(16 * LIMIT_BYTES);
            byte[] row = new byte[Cells.LARGEST_BYTES - Cells.CHECKSUM_BYTES];
            int last = Cells.NONE;
            for (int cell; (cell = cells.write(row, 0, row.length)) != Cells.NONE; ) {
                last = cell;
            }
            cells.free(last);
            try (Arena rest = Arena.ofConfined()) {
                rest.allocate(64 << 20);
            }
            boolean reused = cells.write(row, 0, row.length) == last;
            System.out.print(cells.usedBytes() + " " + cells.capacityBytes() + " " + reused);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void underALimitOnDataAStoreTakesWhatThereIsAndLeavesSomeForTheRest() throws IOException, InterruptedException {
        Process filler = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -d " + (LIMIT_BYTES >> 10) + " && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Filling.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(filler.getInputStream().readAllBytes(), UTF_8);

        assertThat(filler.waitFor()).as(output).isZero();
        String[] figures = output.lines().toList().getLast().split(" ", -1);
        long usedBytes = Long.parseLong(figures[0]);
        assertThat(usedBytes).isBetween(LIMIT_BYTES / 4, LIMIT_BYTES);
        assertThat(Long.parseLong(figures[1])).isBetween(usedBytes, usedBytes + (1 << 20));
        assertThat(figures[2]).isEqualTo("true");
    }
}
