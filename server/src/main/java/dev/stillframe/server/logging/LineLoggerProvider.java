package dev.stillframe.server.logging;

import java.time.Duration;
import java.util.Arrays;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Logs at the level in the property {@code stillframe.log} and above. Without it, as in the commands, logs nothing. */
public final class LineLoggerProvider implements SLF4JServiceProvider {
    private static final long MOST_WAITING_CHARS = 2 << 20;
    private static final Duration LAST_WORDS = Duration.ofSeconds(1);
    private static final LineQueue LINES =
            new LineQueue(line -> System.err.println(line), MOST_WAITING_CHARS, LineLoggerProvider::gap);

    private final int threshold;

    public LineLoggerProvider() {
        this(System.getProperty("stillframe.log", ""));
    }

    LineLoggerProvider(String lowest) {
        this.threshold = Arrays.stream(Level.values())
                .filter(level -> level.name().equalsIgnoreCase(lowest))
                .mapToInt(Level::toInt)
                .findFirst()
                .orElse(Integer.MAX_VALUE);
    }

    /** Call this before the process ends. It waits a second at most, since nobody may be reading. */
    public static void flush() {
        LINES.flush(LAST_WORDS);
    }

    private static String gap(long dropped) {
        var line = new StringBuilder();
        new LineLogger("log", Level.WARN.toInt(), line::append)
                .warn("{} lines were dropped, since the log was not read fast enough", dropped);
        return line.toString();
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> new LineLogger(name, threshold, LINES::add);
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0.99";
    }

    @Override
    public void initialize() {
        if (threshold != Integer.MAX_VALUE) {
            LINES.start();
        }
    }
}
