package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes a service to any number of shards, by a split to a common multiple and then a merge. The groups finish or undo each
 * of those themselves, and running this again goes on from wherever it stopped.
 */
public final class ServiceResharder {
    private final ClusterFolder folder;
    private final LeaderCalls leaders;
    private final ShardMover mover;

    public ServiceResharder(ClusterFolder folder, AdminClient admin, Consumer<String> progress) {
        this.folder = folder;
        this.leaders = new LeaderCalls(folder.config(), admin, progress);
        this.mover = new ShardMover(folder.config(), admin, progress);
    }

    public void reshard(String service, int wanted) {
        ClusterPlan.within("the number of shards", wanted, 1, Homes.MOST_SHARDS);
        int anyGroup = folder.config().topology().groupNumbers().getFirst();
        JsonNode atCoordinator =
                survey(service, holdersIn(survey(service, anyGroup)).getFirst());
        List<Integer> holders = holdersIn(atCoordinator);
        if (atCoordinator.path("going_to").asInt() == wanted) {
            step(service, holders.getFirst(), wanted);
        } else {
            splitAndMerge(service, holders, wanted);
        }
        HalfReshardings.forget(folder, service);
    }

    private void splitAndMerge(String service, List<Integer> holders, int wanted) {
        int before = holders.size();
        if (before > Homes.MOST_SHARDS) {
            throw new ClusterException(service + " has " + before + " shards, and a service with over "
                    + Homes.MOST_SHARDS + " keeps the number that it was deployed with. Its shards can still be moved");
        }
        int multiple = before
                / BigInteger.valueOf(before).gcd(BigInteger.valueOf(wanted)).intValue()
                * wanted;
        if (multiple > Homes.MOST_SHARDS) {
            throw new ClusterException("going from " + before + " to " + wanted + " shards passes through " + multiple
                    + ", and the most is " + Homes.MOST_SHARDS + ". Choose a multiple of " + before);
        }
        if (multiple != before && multiple != wanted) {
            HalfReshardings.note(folder, service, multiple, wanted);
        }
        step(service, holders.getFirst(), multiple);
        if (multiple != wanted) {
            List<Integer> split = holdersIn(survey(service, holders.getFirst()));
            for (int index = wanted; index < multiple; index++) {
                mover.move(Shard.nameOf(service, index), split.get(index % wanted % split.size()));
            }
            step(service, split.getFirst(), wanted);
        }
    }

    private static List<Integer> holdersIn(JsonNode survey) {
        return survey.path("holders").valueStream().map(JsonNode::asInt).toList();
    }

    private JsonNode survey(String service, int group) {
        return leaders.follow("the survey of " + service, group, "/v1/admin/shards", service, _ -> null);
    }

    private void step(String service, int coordinator, int shards) {
        leaders.follow(
                "the resharding of " + service,
                coordinator,
                "/v1/admin/reshard?shards=" + shards,
                service,
                reply -> switch (reply.path("stage").asText()) {
                    case "done" -> null;
                    case "elsewhere" -> service + ": its first shard has moved";
                    case "copying" ->
                        service + ": copied " + reply.path("rows") + " rows and later changes into " + shards
                                + " shards";
                    default -> service + ": deleted " + reply.path("rows") + " old rows";
                });
    }
}
