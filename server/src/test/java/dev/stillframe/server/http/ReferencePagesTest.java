package dev.stillframe.server.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.metrics.Metric;
import dev.stillframe.server.lane.NodeMetric;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the manual's lists of metrics, limits and errors to the code. With {@code -Drenew=true} it writes them. */
class ReferencePagesTest {
    private static final Path PAGES = Path.of("../docs/reference");

    private static final List<Metric> METRICS = Stream.<Metric[]>of(
                    NodeMetric.values(), Gauge.values(), Counter.values())
            .flatMap(Arrays::stream)
            .toList();

    @Test
    void theMetricsToWatchAreListed() throws IOException {
        table(
                "metrics.md",
                "| Metric | Meaning | What to do |",
                METRICS.stream()
                        .filter(metric -> !metric.advice().isEmpty())
                        .sorted(Comparator.comparing(Metric::label))
                        .map(metric -> row(quoted(scraped(metric)), capital(metric.meaning()), metric.advice())));
    }

    @Test
    void noTwoMetricsShareAName() {
        assertThat(METRICS.stream().map(Metric::label)).doesNotHaveDuplicates();
    }

    @Test
    void theLimitsAreListed() throws IOException {
        table(
                "limits.md",
                "| Limit | Default | Meaning |",
                Stream.of(Limit.values())
                        .map(limit -> row(
                                quoted(limit.key()),
                                String.format(Locale.ROOT, "%,d", limit.defaultValue()),
                                capital(limit.meaning()))));
    }

    @Test
    void theErrorsAreListed() throws IOException {
        table(
                "errors.md",
                "| Code | Status | Meaning | What to do |",
                Stream.of(Code.values())
                        .sorted(Comparator.comparing(Reply::statusOf))
                        .map(code ->
                                row(quoted(code.label()), "" + Reply.statusOf(code), code.meaning(), code.advice())));
        table(
                "errors.md",
                "| Reason | What is full | What to do |",
                Stream.of(Overload.values())
                        .sorted(Comparator.comparing(Overload::label))
                        .map(reason -> row(quoted(reason.label()), reason.meaning(), reason.advice())));
    }

    /** The rows of the table that has this heading. */
    private static void table(String page, String heading, Stream<String> rows) throws IOException {
        Path file = PAGES.resolve(page);
        String text = Files.readString(file);
        var table =
                Pattern.compile(Pattern.quote(heading) + "\n.*\n((?:\\|.*\n)*)").matcher(text);
        assertThat(table.find()).as("%s has the table %s", file, heading).isTrue();
        String wanted = rows.collect(joining());
        if (Boolean.getBoolean("renew")) {
            Files.writeString(file, text.substring(0, table.start(1)) + wanted + text.substring(table.end(1)));
        } else {
            assertThat(table.group(1))
                    .as("Change the code and not the table. Then run this test with -Drenew=true, and commit %s", file)
                    .isEqualTo(wanted);
        }
    }

    /** Its name in Prometheus's format, less the prefix. */
    private static String scraped(Metric metric) {
        NodeMetric.Type type = metric instanceof NodeMetric own
                ? own.type()
                : metric instanceof Counter ? NodeMetric.Type.COUNTER : NodeMetric.Type.GAUGE;
        return metric.label()
                + switch (type) {
                    case COUNTER -> "_total";
                    case INFO -> "_info";
                    case GAUGE, HISTOGRAM -> "";
                };
    }

    private static String row(String... cells) {
        return "| " + String.join(" | ", cells) + " |\n";
    }

    private static String quoted(String name) {
        return "`" + name + "`";
    }

    private static String capital(String text) {
        return Character.toUpperCase(text.charAt(0)) + text.substring(1);
    }
}
