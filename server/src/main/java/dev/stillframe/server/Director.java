package dev.stillframe.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZGC's director thread wakes a hundred times a second to ask whether to collect, which is a third of what an idle node
 * costs, and no flag slows it. But allocation wakes it too, so its timer can safely be late.
 */
final class Director {
    private static final Logger LOG = LoggerFactory.getLogger(Director.class);
    private static final long SLACK_NANOS = 200_000_000;

    private Director() {}

    /** Linux allows this only to a process with {@code CAP_SYS_NICE}. Any other merely idles at a higher cost. */
    static void calm() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                if (Files.readString(thread.resolve("comm")).strip().equals("ZDirector")) {
                    Files.writeString(
                            Path.of("/proc", thread.getFileName().toString(), "timerslack_ns"),
                            Long.toString(SLACK_NANOS));
                    return;
                }
            }
        } catch (IOException e) {
            LOG.debug("cannot slow the collector's timer", e);
        }
    }
}
