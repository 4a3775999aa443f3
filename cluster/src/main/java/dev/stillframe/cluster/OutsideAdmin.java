package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.outside.CallQuery;
import dev.stillframe.core.across.outside.EndpointChange;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Asks every group about its endpoints and outside calls. A group that is down does not keep the others from answering. */
public final class OutsideAdmin {
    private OutsideAdmin() {}

    /** Each group's list. They differ only if a change has not reached them all. */
    public static MessageAdmin.Answers endpoints(ClusterFolder folder) {
        return MessageAdmin.ask(folder, new Triage(Triage.Verb.LIST_ENDPOINTS, ""));
    }

    /** A group that is added meanwhile may have copied the endpoints too early, so all are then told again. */
    public static void change(Supplier<ClusterFolder> current, EndpointChange change) {
        List<Integer> told = List.of();
        for (ClusterFolder folder = current.get();
                !told.containsAll(folder.config().topology().groupNumbers());
                folder = current.get()) {
            tellEveryGroup(folder, change);
            told = folder.config().topology().groupNumbers();
        }
    }

    private static void tellEveryGroup(ClusterFolder folder, EndpointChange change) {
        List<String> problems = MessageAdmin.ask(folder, new Triage(Triage.Verb.CHANGE_ENDPOINT, change.toText()))
                .problems();
        if (!problems.isEmpty()) {
            throw new ClusterException(
                    "some groups may lack this change, so run it again:\n" + String.join("\n", problems));
        }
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
