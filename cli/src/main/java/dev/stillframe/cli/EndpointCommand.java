package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.EndpointSecrets;
import dev.stillframe.cluster.MessageAdmin;
import dev.stillframe.cluster.OutsideAdmin;
import dev.stillframe.cluster.WebhookKey;
import dev.stillframe.core.across.outside.EndpointChange;
import dev.stillframe.core.base.cluster.Endpoint;
import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "endpoint",
        description = "Names the places outside that services may call.",
        subcommands = {
            EndpointCommand.Define.class,
            EndpointCommand.Show.class,
            EndpointCommand.Remove.class,
            EndpointCommand.Pause.class,
            EndpointCommand.Resume.class,
            EndpointCommand.CustomerSecret.class
        })
final class EndpointCommand {
    @Command(
            name = "set",
            description = "Adds an endpoint, or replaces all its settings. Waiting calls take the new ones.")
    static final class Define implements Runnable {
        @Parameters(index = "0", paramLabel = "NAME", description = "What service code calls it.")
        String name = "";

        @Parameters(index = "1", arity = "0..1", paramLabel = "URL", description = "The base of its calls' URLs.")
        String url = "";

        @Option(names = "--customers", description = "In place of a URL: take the public URLs that customers supply.")
        boolean customers;

        @Option(
                names = "--secret",
                paramLabel = "NAME",
                description = "The name of its bearer token. Each node reads that from $STILLFRAME_SECRET_<NAME>,"
                        + " or from the file secrets/<name> in its cluster's folder.")
        String secret = "";

        @Option(
                names = "--secret-header",
                paramLabel = "HEADER",
                description = "Send the secret as the whole value of this header instead.")
        String secretHeader = "";

        @Option(
                names = "--signing-secret",
                paramLabel = "NAME",
                description = "The name of the secret that signs its calls by Standard Webhooks.")
        String signingSecret = "";

        @Option(names = "--timeout-ms", paramLabel = "N", description = "For one try. Default: ${DEFAULT-VALUE}.")
        int timeoutMs = Endpoint.DEFAULT_TIMEOUT_MS;

        @Option(
                names = "--reply-bytes",
                paramLabel = "N",
                description = "The longest reply. Default: ${DEFAULT-VALUE}.")
        int replyBytes = Endpoint.DEFAULT_REPLY_BYTES;

        @Option(
                names = "--concurrency",
                paramLabel = "N",
                description = "Tries under way, for each group. Default: ${DEFAULT-VALUE}.")
        int concurrency = Endpoint.DEFAULT_CONCURRENCY;

        @Option(
                names = "--give-up-seconds",
                paramLabel = "N",
                description = "For how long a call is tried. Default: ${DEFAULT-VALUE}, which is 23 hours.")
        int giveUpSeconds = (int) (Endpoint.DEFAULT_GIVE_UP_MS / 1000);

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            if (customers != url.isEmpty()) {
                throw new ClusterException("give either a URL or --customers");
            }
            var endpoint = new Endpoint(
                    name,
                    url,
                    secret,
                    secretHeader,
                    signingSecret,
                    timeoutMs,
                    replyBytes,
                    concurrency,
                    giveUpSeconds * 1000L);
            try {
                endpoint.requireValid();
                if (!customers
                        && (URI.create(url).getHost() == null || URI.create(url).getPort() > 65_535)) {
                    throw new ClusterException("the URL's host or port is malformed");
                }
            } catch (IllegalArgumentException e) {
                throw new ClusterException(String.valueOf(e.getMessage()));
            }
            OutsideAdmin.change(cluster::current, new EndpointChange(EndpointChange.Verb.SET, endpoint));
            System.out.println("set the endpoint " + name);
        }
    }

    @Command(name = "list", description = "Lists the endpoints.")
    static final class Show implements Runnable {
        @Option(names = "--json", description = "Print a line of JSON for each.")
        boolean json;

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            MessageAdmin.Answers answers = OutsideAdmin.endpoints(cluster.current());
            answers.all("endpoints").stream()
                    .distinct()
                    .forEach(each -> System.out.println(json ? each.toString() : lineOf(each)));
            answers.requireAll();
            if (answers.answers().stream()
                            .map(answer -> answer.path("endpoints"))
                            .distinct()
                            .count()
                    > 1) {
                throw new ClusterException(
                        "the groups differ. If that lasts, repeat the last `stillframe endpoint` command");
            }
            if (answers.all("endpoints").isEmpty() && !json) {
                System.out.println("there is no endpoint");
            }
        }

        private static String lineOf(JsonNode endpoint) {
            String url = endpoint.path("url").asText();
            return endpoint.path("name").asText() + "  " + (url.isEmpty() ? "customers' URLs" : url)
                    + endpoint.propertyStream()
                            .filter(each -> !List.of("name", "url", "paused").contains(each.getKey())
                                    && !each.getValue().asText().isEmpty())
                            .map(each ->
                                    "  " + each.getKey() + "=" + each.getValue().asText())
                            .collect(Collectors.joining())
                    + (endpoint.path("paused").asBoolean() ? "  paused" : "");
        }
    }

    @Command(
            name = "remove",
            description = "Removes an endpoint. Its waiting calls fail, and their callbacks are told.")
    static final class Remove implements Runnable {
        @Parameters(paramLabel = "NAME", description = "The endpoint.")
        String name = "";

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            var _ = find(cluster.current(), name);
            OutsideAdmin.change(cluster::current, EndpointChange.of(EndpointChange.Verb.REMOVE, name));
            System.out.println("removed the endpoint " + name);
        }
    }

    static final class Choice {
        @Option(names = "--all", required = true, description = "Every endpoint.")
        boolean all;

        @Parameters(paramLabel = "NAME", description = "The endpoint.")
        String name = "";

        void apply(ClusterOption cluster, EndpointChange.Verb verb, String done) {
            if (!all) {
                var _ = find(cluster.current(), name);
            }
            OutsideAdmin.change(cluster::current, EndpointChange.of(verb, name));
            System.out.println(done + (all ? " every endpoint" : " the endpoint " + name));
        }
    }

    @Command(name = "pause", description = "Begins no more tries. Calls wait, and their time runs on.")
    static final class Pause implements Runnable {
        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            choice.apply(cluster, EndpointChange.Verb.PAUSE, "paused");
        }
    }

    @Command(name = "resume", description = "Sends again, after a pause or a restore.")
    static final class Resume implements Runnable {
        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            choice.apply(cluster, EndpointChange.Verb.RESUME, "resumed");
        }
    }

    @Command(
            name = "customer-secret",
            description =
                    "Prints the secret with which a customer verifies its webhooks. It needs the signing secret here.")
    static final class CustomerSecret implements Runnable {
        @Parameters(index = "0", paramLabel = "NAME", description = "An endpoint for customers' URLs.")
        String name = "";

        @Parameters(index = "1", paramLabel = "CUSTOMER", description = "As the service names it to cx.webhook.")
        String customer = "";

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            ClusterFolder folder = cluster.current();
            JsonNode endpoint = find(folder, name);
            if (!endpoint.path("url").asText().isEmpty()) {
                throw new ClusterException(name + " is not for customers' URLs");
            }
            String secret = endpoint.path("signing_secret").asText();
            EndpointSecrets secrets = EndpointSecrets.of(folder.path());
            EndpointSecrets.Secret found = secrets.read(secret);
            String trouble = found.trouble(true);
            if (trouble != null) {
                throw new ClusterException(
                        "this machine " + trouble + ": put the signing secret in " + secrets.placesOf(secret));
            }
            System.out.println(WebhookKey.allIn(found.value())
                    .getFirst()
                    .ofCustomer(name, customer)
                    .reveal());
        }
    }

    private static JsonNode find(ClusterFolder folder, String name) {
        MessageAdmin.Answers answers = OutsideAdmin.endpoints(folder);
        return answers.all("endpoints").stream()
                .filter(each -> each.path("name").asText().equals(name))
                .findFirst()
                .orElseThrow(() -> {
                    answers.requireAll();
                    return new ClusterException("there is no endpoint " + name + ". See `stillframe endpoint list`");
                });
    }
}
