package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.outside.CallQuery;
import dev.stillframe.core.across.outside.EndpointChange;
import dev.stillframe.core.base.cluster.Topology;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Asks every group about its endpoints and outside calls. A group that is down does not keep the others from answering. */
public final class OutsideAdmin {
    private static final Duration SPREADING = Duration.ofSeconds(8);
    private static final Duration POLL = Duration.ofMillis(100);

    /** For how long a pause waits for the first group, before the others are told too. */
    private static final Duration PAUSE_PATIENCE = Duration.ofSeconds(1);

    private OutsideAdmin() {}

    /** Each group's list. They differ only if a change has not reached them all. */
    public static MessageAdmin.Answers endpoints(ClusterFolder folder) {
        return MessageAdmin.ask(folder, new Triage(Triage.Verb.LIST_ENDPOINTS, ""));
    }

    /** Returns once every group has the change, also one that is added meanwhile. */
    public static void change(Supplier<ClusterFolder> current, EndpointChange change) {
        var triage = new Triage(Triage.Verb.CHANGE_ENDPOINT, change.toText());
        long revision = numberOf(current.get(), triage, change.verb() == EndpointChange.Verb.PAUSE);
        List<Integer> told = List.of();
        for (ClusterFolder folder = current.get();
                !told.containsAll(folder.config().topology().groupNumbers());
                folder = current.get()) {
            if (revision > 0) {
                awaitRevision(folder, revision);
            } else {
                tellEveryGroup(folder, triage);
            }
            told = folder.config().topology().groupNumbers();
        }
    }

    /** The revision that the first group gives a change. It is 0 before cluster version 7, when each group must be told. */
    private static long numberOf(ClusterFolder folder, Triage change, boolean urgent) {
        int first = folder.config().topology().groupNumbers().getFirst();
        try (var admin = new AdminClient(folder)) {
            int node = admin.readyForEveryGroup();
            CompletableFuture<JsonNode> numbered = CompletableFuture.supplyAsync(
                    () -> admin.tellLeader(node, first, MessageAdmin.pathOf(change.verb()), change.name()),
                    Thread::startVirtualThread);
            CompletableFuture<Boolean> taken = numbered.handle((_, failure) -> failure == null);
            if ((urgent ? taken.completeOnTimeout(false, PAUSE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS) : taken)
                    .join()) {
                return numbered.join().path("revision").asLong();
            }
            // The others take a pause even so, and before cluster version 7 any change.
            List<String> problems = MessageAdmin.ask(folder, change).problems();
            try {
                return numbered.join().path("revision").asLong();
            } catch (CompletionException e) {
                String own = Topology.groupName(first) + ": ";
                throw incomplete(Stream.concat(
                                Stream.of(own + ClusterException.reason(Objects.requireNonNull(e.getCause()))),
                                problems.stream().filter(problem -> !problem.startsWith(own)))
                        .toList());
            }
        }
    }

    private static void awaitRevision(ClusterFolder folder, long revision) {
        for (Instant end = Instant.now().plus(SPREADING); ; LockSupport.parkNanos(POLL.toNanos())) {
            MessageAdmin.Answers lists = endpoints(folder);
            long behind = lists.answers().stream()
                    .filter(list -> list.path("revision").asLong() < revision)
                    .count();
            if (behind == 0 && lists.problems().isEmpty()) {
                return;
            }
            if (Instant.now().isAfter(end)) {
                throw new ClusterException(
                        "the change is made, but some groups may lack it. Each takes it once the first"
                                + " group reaches it, and `stillframe endpoint list` succeeds when all have:\n"
                                + (lists.problems().isEmpty()
                                        ? behind + " of them are behind"
                                        : String.join("\n", lists.problems())));
            }
        }
    }

    private static void tellEveryGroup(ClusterFolder folder, Triage change) {
        List<String> problems = MessageAdmin.ask(folder, change).problems();
        if (!problems.isEmpty()) {
            throw incomplete(problems);
        }
    }

    private static ClusterException incomplete(List<String> problems) {
        return new ClusterException(
                "some groups may lack this change, so run it again:\n" + String.join("\n", problems));
    }

    /** Shows each page of each group to {@code wantsMore}, until that returns false. */
    public static void inPages(ClusterFolder folder, Triage.Verb verb, CallQuery query, Predicate<JsonNode> wantsMore) {
        try (var admin = new AdminClient(folder)) {
            int node = admin.readyForEveryGroup();
            var watch = new ShardWatch(folder.config(), admin);
            List<String> problems = new ArrayList<>();
            boolean more = true;
            for (int group : folder.config().topology().groupNumbers()) {
                try {
                    for (long id = query.firstId(); more && id > 0; ) {
                        JsonNode page = admin.tellLeader(
                                node,
                                group,
                                MessageAdmin.pathOf(verb),
                                query.from(id).toText());
                        more = wantsMore.test(page);
                        id = page.path("next_id").asLong();
                    }
                } catch (ClusterException e) {
                    problems.add(Topology.groupName(group) + ": " + e.getMessage());
                }
            }
            problems.addAll(MessageAdmin.changesSeenBy(watch));
            new MessageAdmin.Answers(List.of(), problems).requireAll();
        }
    }
}
