package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.OutsideAdmin;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.outside.CallQuery;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "calls",
        description = "Lists the outside calls that wait or have failed, and retries or drops the failed ones.",
        subcommands = {CallsCommand.Show.class, CallsCommand.Retry.class, CallsCommand.Drop.class})
final class CallsCommand {
    static final class Filter {
        @Option(names = "--endpoint", paramLabel = "NAME", description = "Only those to this endpoint.")
        @Nullable
        String endpoint;

        String name() {
            return NameFilter.of("--endpoint", endpoint);
        }
    }

    @Command(name = "list", description = "Lists outside calls, group by group.")
    static final class Show implements Runnable {
        @Mixin
        Filter filter = new Filter();

        @Option(names = "--failed", description = "Only those that have failed, or whose outcome is unknown.")
        boolean failed;

        @Option(names = "--all", description = "Every one, and not only the first 100.")
        boolean all;

        @Option(names = "--json", description = "Print a line of JSON for each.")
        boolean json;

        @Mixin
        ClusterOption cluster = new ClusterOption();

        private long shown;

        @Override
        public void run() {
            OutsideAdmin.inPages(
                    cluster.current(),
                    Triage.Verb.LIST_CALLS,
                    new CallQuery(filter.name(), failed, false, 1, Long.MAX_VALUE),
                    page -> page.path("calls").valueStream().allMatch(this::show));
            if (shown == 0 && !json) {
                System.out.println(failed ? "no outside call has failed" : "no outside call waits or has failed");
            }
        }

        /** A customer's URL may hold anything, such as a line break or a command to a terminal. */
        private static String printable(String text) {
            return text.replaceAll("[\\p{C}\\s]", "?");
        }

        private boolean show(JsonNode call) {
            if (shown == 100 && !all) {
                System.err.println("There are more. List them with --all.");
                return false;
            }
            shown++;
            System.out.println(
                    json
                            ? call.toString()
                            : Stream.of("id", "state", "endpoint", "method", "target", "callback", "idempotency_key")
                                            .map(field ->
                                                    printable(call.path(field).asText()))
                                            .collect(Collectors.joining("  "))
                                    + "  tries: " + call.path("tries").asInt() + "  "
                                    + call.path("problem").asText());
            return !System.out.checkError();
        }
    }

    static final class Choice {
        @Option(names = "--all", required = true, description = "Every failed call that --endpoint allows.")
        boolean all;

        @Parameters(paramLabel = "ID", arity = "1..*", description = "A failed call, as `calls list` names it.")
        List<Long> ids = List.of();

        private long taken;
        private long inDoubt;

        void take(ClusterFolder folder, Triage.Verb verb, String endpoint, boolean consent, String done) {
            try {
                if (all) {
                    take(folder, verb, new CallQuery(endpoint, true, consent, 1, Long.MAX_VALUE));
                }
                for (long id : ids.stream().distinct().toList()) {
                    long before = taken + inDoubt;
                    take(folder, verb, new CallQuery(endpoint, true, consent, id, id));
                    if (taken + inDoubt == before) {
                        throw new ClusterException("no failed call has the id " + id + ". See `stillframe calls list`");
                    }
                }
            } finally {
                System.out.println(done + " " + taken + (taken == 1 ? " call" : " calls"));
            }
            if (inDoubt > 0) {
                throw new ClusterException(inDoubt + " may have taken effect, and a retry has a new idempotency key."
                        + " Ask the provider, and then drop them, or retry them with --even-if-done");
            }
        }

        private void take(ClusterFolder folder, Triage.Verb verb, CallQuery query) {
            OutsideAdmin.inPages(folder, verb, query, page -> {
                taken += page.path("result").asLong();
                inDoubt += page.path("in_doubt").asLong();
                return true;
            });
        }
    }

    @Command(
            name = "retry",
            description =
                    "Makes failed calls again, as new calls with new idempotency keys. Their callbacks run again.")
    static final class Retry implements Runnable {
        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        Filter filter = new Filter();

        // It lets a call whose outcome is unknown be made again. It is off since the new idempotency key may make it
        // take effect twice. Turn it on once the provider has said that it took none. See journal/outside-calls.md.
        @Option(
                names = "--even-if-done",
                description = "Also those that may have taken effect, and so may do so twice.")
        boolean consent;

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            choice.take(cluster.current(), Triage.Verb.RETRY_CALLS, filter.name(), consent, "retried");
        }
    }

    @Command(name = "drop", description = "Forgets failed calls, which otherwise happens after 7 days.")
    static final class Drop implements Runnable {
        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        Filter filter = new Filter();

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            choice.take(cluster.current(), Triage.Verb.DROP_CALLS, filter.name(), false, "dropped");
        }
    }
}
