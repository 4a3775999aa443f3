package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.Locale;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Asks every group about its messages. A group that is down does not keep the others from answering. */
public final class MessageAdmin {
    private static final int SIDE_BY_SIDE = 32;

    /** @param problems one for each group that gave no answer, or perhaps not a whole one */
    public record Answers(List<JsonNode> answers, List<String> problems) {
        public long sum(String field) {
            return answers.stream()
                    .mapToLong(answer -> answer.path(field).asLong())
                    .sum();
        }

        public List<JsonNode> all(String field) {
            return answers.stream()
                    .flatMap(answer -> answer.path(field).valueStream())
                    .toList();
        }

        public void requireAll() {
            if (!problems.isEmpty()) {
                throw new ClusterException("not every group answered:\n" + String.join("\n", problems));
            }
        }
    }

    private MessageAdmin() {}

    public static Answers ask(ClusterFolder folder, Triage triage) {
        try (var admin = new AdminClient(folder)) {
            return ask(folder, admin, admin.readyForEveryGroup(), new ShardWatch(folder.config(), admin), triage);
        }
    }

    static String pathOf(Triage.Verb verb) {
        return "/v1/admin/messages/" + verb.name().toLowerCase(Locale.ROOT);
    }

    static List<String> changesSeenBy(ShardWatch watch) {
        return watch.changedGroups().stream()
                .map(group -> Topology.groupName(group) + ": its shards changed meanwhile, so run this again")
                .toList();
    }

    static Answers ask(ClusterFolder folder, AdminClient admin, int node, ShardWatch watch, Triage triage) {
        String path = pathOf(triage.verb());
        List<Answers> each = folder.config().topology().groupNumbers().stream()
                .gather(Gatherers.mapConcurrent(SIDE_BY_SIDE, (Integer group) -> {
                    try {
                        return new Answers(List.of(admin.tellLeader(node, group, path, triage.name())), List.of());
                    } catch (ClusterException e) {
                        return new Answers(List.of(), List.of(Topology.groupName(group) + ": " + e.getMessage()));
                    }
                }))
                .toList();
        Stream<String> changed = changesSeenBy(watch).stream();
        return new Answers(
                each.stream().flatMap(one -> one.answers().stream()).toList(),
                Stream.concat(each.stream().flatMap(one -> one.problems().stream()), changed)
                        .toList());
    }
}
