package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Installation;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One finished run of the {@code stillframe} command. */
record Cli(int status, String out, String err) {
    private static final Duration LONGEST_RUN = Duration.ofMinutes(5);

    static Process start(Object... arguments) {
        ProcessBuilder command = Installation.current()
                .command(Arrays.stream(arguments).map(String::valueOf).toList());
        command.environment().put(Installation.JAVA_OPTIONS, "-XX:TieredStopAtLevel=1");
        try {
            return command.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Kills it after that long, since no timeout of a test can interrupt the reading of its output. */
    static Process startForAtMost(Duration longest, Object... arguments) {
        Process process = start(arguments);
        CompletableFuture.delayedExecutor(longest.toMillis(), TimeUnit.MILLISECONDS)
                .execute(process.toHandle()::destroyForcibly);
        return process;
    }

    static Cli run(Object... arguments) {
        Process process = startForAtMost(LONGEST_RUN, arguments);
        var err = CompletableFuture.supplyAsync(() -> text(process.getErrorStream()));
        String out = text(process.getInputStream());
        return new Cli(process.onExit().join().exitValue(), out, err.join());
    }

    /** What it printed, having succeeded. */
    String output() {
        assertThat(status).as(err).isZero();
        return out;
    }

    /** What it complained of, having failed without a stack trace. */
    String complaint() {
        assertThat(status).as(out).isNotZero();
        assertThat(err).doesNotContain("\tat ", "Exception");
        return err;
    }

    private static String text(InputStream stream) {
        try {
            return new String(stream.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
