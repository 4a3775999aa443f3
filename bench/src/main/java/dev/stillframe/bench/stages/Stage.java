package dev.stillframe.bench.stages;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;

/**
 * A part of some work. Timing each would cost more than most of them do, so a profile divides the whole among them.
 *
 * @param methods a sample belongs to the first stage that finds one of these on its stack
 */
public record Stage(String name, Pattern methods, double limitNanos) {
    private static final String SAMPLE = "jdk.ExecutionSample";

    public Stage(String name, String methods, double limitNanos) {
        this(name, Pattern.compile(methods), limitNanos);
    }

    /** Does some work on this thread, and returns each stage's share of it. */
    static double[] shares(List<Stage> stages, Runnable work) throws IOException {
        Path file = Files.createTempFile("stillframe-stages", ".jfr");
        try (var recording = new Recording()) {
            recording.enable(SAMPLE).withPeriod(Duration.ofMillis(1));
            recording.start();
            work.run();
            recording.dump(file);
            long self = Thread.currentThread().threadId();
            List<RecordedEvent> samples = RecordingFile.readAllEvents(file).stream()
                    .filter(event -> event.hasField("sampledThread")
                            && event.getThread("sampledThread").getJavaThreadId() == self)
                    .toList();
            double[] shares = new double[stages.size()];
            samples.forEach(sample -> shares[indexOf(stages, sample)] += 1.0 / samples.size());
            return shares;
        } finally {
            Files.delete(file);
        }
    }

    public static void print(String unit, List<Stage> stages, double[] shares, double nanos, PrintWriter out) {
        out.printf("%-36s %8s %8s %6s%n", "MICROSECONDS OF CPU FOR " + unit, "COST", "LIMIT", "TIMES");
        for (int i = 0; i < shares.length; i++) {
            printRow(stages.get(i).name, shares[i] * nanos, stages.get(i).limitNanos, out);
        }
        printRow("All", nanos, stages.stream().mapToDouble(Stage::limitNanos).sum(), out);
    }

    private static void printRow(String name, double nanos, double limitNanos, PrintWriter out) {
        String times = limitNanos == 0 ? "" : String.format(Locale.ROOT, "%.1f", nanos / limitNanos);
        out.printf(Locale.ROOT, "%-36s %8.2f %8.2f %6s%n", name, nanos / 1e3, limitNanos / 1e3, times);
    }

    /** The last stage takes what no other does. */
    private static int indexOf(List<Stage> stages, RecordedEvent sample) {
        var stack = new StringBuilder();
        sample.getStackTrace().getFrames().forEach(frame -> {
            RecordedMethod method = frame.getMethod();
            stack.append(method.getType().getName())
                    .append('.')
                    .append(method.getName())
                    .append('\n');
        });
        int index = 0;
        while (index < stages.size() - 1
                && !stages.get(index).methods.matcher(stack).find()) {
            index++;
        }
        return index;
    }
}
