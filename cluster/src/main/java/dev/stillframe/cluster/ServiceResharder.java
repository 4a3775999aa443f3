package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Takes a service to any number of shards, by a split to a common multiple and then a merge. The groups finish or undo each
 * of those themselves, and running this again goes on from wherever it stopped.
 */
public final class ServiceResharder {
    private final ClusterConfig config;
    private final LeaderCalls leaders;
    private final ShardMover mover;
    private final Consumer<String> progress;

    public ServiceResharder(ClusterConfig config, AdminClient admin, Consumer<String> progress) {
        this.config = config;
        this.leaders = new LeaderCalls(config, admin, progress);
        this.mover = new ShardMover(config, admin, progress);
        this.progress = progress;
    }

    /** {@code given} names the shard key of those tables for which the rows cannot. */
    public void reshard(String service, int wanted, Map<String, String> given) {
        ClusterPlan.within("the number of shards", wanted, 1, Homes.MOST_SHARDS);
        List<Integer> holders = holdersOf(service);
        int before = holders.size();
        int multiple = before
                / BigInteger.valueOf(before).gcd(BigInteger.valueOf(wanted)).intValue()
                * wanted;
        if (multiple > Homes.MOST_SHARDS) {
            throw new ClusterException("going from " + before + " to " + wanted + " shards passes through " + multiple
                    + ", and the most is " + Homes.MOST_SHARDS + ". Choose a multiple of " + before);
        }
        SortedMap<String, String> keys = new TreeMap<>();
        if (wanted != before) {
            List<JsonNode> surveys = holders.stream()
                    .distinct()
                    .map(group -> survey(service, group))
                    .toList();
            if (multiple != wanted
                    && surveys.stream()
                            .anyMatch(survey -> survey.path("messages").asBoolean())) {
                throw new ClusterException(service
                        + " sends or handles messages, whose queues cannot be merged. Its shards can only be multiplied: to "
                        + 2 * before + ", " + 3 * before + " and so on");
            }
            keys = ShardKeys.choose(service, surveys, given, multiple != wanted);
            keys.forEach(
                    (table, part) -> progress.accept(service + "." + table + ": rows are placed by their " + part));
        }
        step(service, holders.getFirst(), multiple, keys);
        if (multiple != wanted) {
            for (int index = wanted; index < multiple; index++) {
                mover.move(Shard.nameOf(service, index), holders.get(index % wanted % before));
            }
            step(service, holders.getFirst(), wanted, keys);
        }
    }

    private List<Integer> holdersOf(String service) {
        return survey(service, config.topology().groupNumbers().getFirst())
                .path("holders")
                .valueStream()
                .map(JsonNode::asInt)
                .toList();
    }

    private JsonNode survey(String service, int group) {
        return leaders.follow("the survey of " + service, group, "/v1/admin/shard-keys", service, _ -> null);
    }

    private void step(String service, int coordinator, int shards, SortedMap<String, String> keys) {
        String body = service
                + keys.entrySet().stream()
                        .map(key -> "\n" + key.getKey() + "=" + key.getValue())
                        .collect(Collectors.joining());
        leaders.follow(
                "the resharding of " + service,
                coordinator,
                "/v1/admin/reshard?shards=" + shards,
                body,
                reply -> switch (reply.path("stage").asText()) {
                    case "done" -> null;
                    case "copying" ->
                        service + ": copied " + reply.path("rows") + " rows and later changes into " + shards
                                + " shards";
                    default -> service + ": deleted " + reply.path("rows") + " old rows";
                });
    }
}
