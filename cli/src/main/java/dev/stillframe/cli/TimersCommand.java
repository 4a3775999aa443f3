package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.TimerAdmin;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "timers",
        description = "Lists the timers that wait, and cancels them.",
        subcommands = {TimersCommand.Show.class, TimersCommand.Cancel.class})
final class TimersCommand {
    static final class Filter {
        @Option(names = "--from", paramLabel = "SERVICE", description = "Only those that this service or shard set.")
        @Nullable
        String from;

        @Option(
                names = "--to",
                paramLabel = "SERVICE[.METHOD]",
                description = "Only those for this service or handler.")
        @Nullable
        String to;

        TimerQuery query(long id) {
            String[] names = to == null ? new String[0] : to.split("\\.", 2);
            return new TimerQuery(
                    NameFilter.of("--from", from),
                    names.length < 1 ? "" : NameFilter.of("--to", names[0]),
                    names.length < 2 ? "" : NameFilter.of("--to", names[1]),
                    id,
                    Timer.Place.FIRST);
        }
    }

    @Command(name = "list", description = "Lists timers, soonest first.")
    static final class Show implements Runnable {
        @Mixin
        Filter filter = new Filter();

        @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: ${DEFAULT-VALUE}.")
        long limit = 100;

        @Option(names = "--all", description = "Every one, however many.")
        boolean all;

        @Option(names = "--json", description = "Print a line of JSON for each.")
        boolean json;

        @Mixin
        ClusterOption cluster = new ClusterOption();

        private long shown;

        @Override
        public void run() {
            if (limit < 1) {
                throw new ClusterException("--limit must be at least 1");
            }
            try (var admin = new TimerAdmin(cluster.current())) {
                admin.list(filter.query(0), this::show);
            }
            if (shown == 0 && !json) {
                System.out.println("no timer waits");
            }
        }

        private boolean show(JsonNode timer) {
            if (shown == limit && !all) {
                System.err.println("More timers wait. List them with --limit or --all.");
                return false;
            }
            shown++;
            System.out.println(
                    json
                            ? timer.toString()
                            : String.join(
                                    "  ",
                                    timer.path("id").asText(),
                                    Instant.EPOCH
                                            .plus(timer.path("due_micros").asLong(), ChronoUnit.MICROS)
                                            .toString(),
                                    timer.path("from").asText(),
                                    timer.path("to").asText() + "."
                                            + timer.path("method").asText()));
            return !System.out.checkError();
        }
    }

    @Command(name = "cancel", description = "Cancels timers for good. Their services are not told.")
    static final class Cancel implements Runnable {
        static final class Choice {
            @Option(names = "--all", required = true, description = "Every timer that --from and --to allow.")
            boolean all;

            @Parameters(paramLabel = "ID", arity = "1..*", description = "A timer, as `timers list` names it.")
            List<Long> ids = List.of();
        }

        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        Filter filter = new Filter();

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            var count = new AtomicLong();
            try (var admin = new TimerAdmin(cluster.current())) {
                if (choice.all) {
                    admin.cancel(filter.query(0), count::addAndGet);
                }
                for (long id : choice.ids) {
                    long before = count.get();
                    if (id > 0) {
                        admin.cancel(filter.query(id), count::addAndGet);
                    }
                    if (count.get() == before) {
                        throw new ClusterException("no timer " + id + " waits. See `stillframe timers list`");
                    }
                }
            } finally {
                System.out.println("cancelled " + count + (count.get() == 1 ? " timer" : " timers"));
            }
        }
    }
}
