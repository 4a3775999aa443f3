package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.MessageAdmin;
import dev.stillframe.cluster.SkippedQueue;
import dev.stillframe.core.across.message.Triage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "messages",
        description = "Lists messages that wait or have failed, and retries or drops failed ones.",
        subcommands = {
            MessagesCommand.Show.class,
            MessagesCommand.Retry.class,
            MessagesCommand.Drop.class,
            MessagesCommand.Skip.class
        })
final class MessagesCommand {
    /** Which failed messages a command is about. */
    static final class Choice {
        @Option(names = "--all", required = true, description = "Every failed message.")
        boolean all;

        @Parameters(paramLabel = "ID", arity = "1..*", description = "A failed message, as `messages list` names it.")
        List<String> ids = List.of();

        void apply(ClusterFolder folder, Triage.Verb verb, String did) {
            for (String id : all ? List.of("") : ids) {
                if (!all && id.isEmpty()) {
                    throw new ClusterException("an id is empty");
                }
                MessageAdmin.Answers done = MessageAdmin.ask(folder, new Triage(verb, id));
                long count = done.sum("result");
                if (all) {
                    System.out.println(did + " " + count + (count == 1 ? " message" : " messages"));
                    done.requireAll();
                } else if (count > 0) {
                    System.out.println(did + " " + id);
                } else {
                    done.requireAll();
                    throw new ClusterException("no failed message is named " + id + ". See `stillframe messages list`");
                }
            }
        }
    }

    @Command(name = "list", description = "Lists waiting queues and failed messages, with the cause.")
    static final class Show implements Runnable {
        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Option(names = "--json", description = "Print JSON, with the whole of each cause.")
        boolean json;

        @Override
        public void run() {
            MessageAdmin.Answers found = MessageAdmin.ask(cluster.current(), new Triage(Triage.Verb.LIST, ""));
            System.out.println(json ? json(found) : text(found));
            found.requireAll();
        }

        private static String json(MessageAdmin.Answers found) {
            ObjectNode report = JsonNodeFactory.instance.objectNode();
            Stream.of("failed_count", "discarded_count").forEach(field -> report.put(field, found.sum(field)));
            Stream.of("waiting", "failed")
                    .forEach(field -> report.putArray(field).addAll(found.all(field)));
            return report.toPrettyString();
        }

        private static String text(MessageAdmin.Answers found) {
            List<String> lines = new ArrayList<>();
            found.all("waiting").forEach(queue -> lines.add(line("waiting", queue, "depth " + queue.path("depth"))));
            found.all("failed")
                    .forEach(failed -> lines.add(
                            line("failed ", failed, failed.path("code").asText())));
            long unlisted = found.sum("failed_count") - found.all("failed").size();
            if (unlisted > 0) {
                lines.add("and " + unlisted + " more failed messages");
            }
            if (found.sum("discarded_count") > 0) {
                lines.add(found.sum("discarded_count") + " more were rejected by their handlers, and found no room");
            }
            return lines.isEmpty() ? "no message waits or has failed" : String.join("\n", lines);
        }

        private static String line(String state, JsonNode entry, String detail) {
            return String.join(
                    "  ",
                    state,
                    entry.path("id").asText(),
                    entry.path("to").asText() + "." + entry.path("method").asText(),
                    entry.path("age_ms").asLong() / 1000 + " s",
                    detail + ": "
                            + entry.path("cause").asText().lines().findFirst().orElse(""));
        }
    }

    @Command(name = "retry", description = "Runs failed messages again, after those that were sent since.")
    static final class Retry implements Runnable {
        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            choice.apply(cluster.current(), Triage.Verb.RETRY, "retried");
        }
    }

    @Command(name = "drop", description = "Deletes failed messages for good.")
    static final class Drop implements Runnable {
        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            choice.apply(cluster.current(), Triage.Verb.DROP, "dropped");
        }
    }

    @Command(name = "skip", description = "Frees a stalled queue: its messages fail if they cannot run now.")
    static final class Skip implements Runnable {
        @Parameters(paramLabel = "QUEUE", description = "FROM:TO, as `messages list` names it.")
        String queue = "";

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            ClusterFolder folder = cluster.current();
            MessageAdmin.Answers done = MessageAdmin.ask(folder, new Triage(Triage.Verb.SKIP, queue));
            if (done.sum("result") == 0) {
                done.requireAll();
                throw new ClusterException("no queue named " + queue + " is stalled at its receiver");
            }
            System.out.println("the next " + done.sum("result") + " messages of " + queue + " will run or fail");
            SkippedQueue.await(folder, queue);
        }
    }
}
