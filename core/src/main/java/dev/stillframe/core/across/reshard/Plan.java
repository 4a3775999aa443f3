package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * One resharding, as every group is told it.
 *
 * @param id the stamp at which it began, which becomes the service's generation
 * @param holders the group of each of the old shards. The first decides
 * @param groups all that take part
 */
public record Plan(String service, long id, int shards, List<Integer> holders, List<Integer> groups) {
    static Plan read(Decoder in) {
        var plan = new Plan(
                in.string(), in.i64(), in.below(Homes.MOST_SHARDS + 1), readGroups(in), readGroups(skipGuesses(in)));
        if (plan.shards == 0 || plan.holders.isEmpty()) {
            throw new MalformedException("a service cannot have no shards");
        }
        return plan;
    }

    /** Release 0.2.0 listed the shard keys that it had guessed. The list keeps its place in the format, and is now empty. */
    public static Decoder skipGuesses(Decoder in) {
        in.list(_ -> in.string() + in.string());
        return in;
    }

    private static List<Integer> readGroups(Decoder in) {
        return in.list(_ -> in.below(Topology.MOST_GROUPS));
    }

    Encoder write(Encoder out) {
        out.string(service).i64(id).varint(shards).list(holders, (group, _) -> out.varint(group));
        return out.varint(0).list(groups, (group, _) -> out.varint(group));
    }

    int coordinator() {
        return holders.getFirst();
    }

    boolean merges() {
        return shards < holders.size();
    }

    /** Whether a shard of this name is the service's, before or after. */
    public boolean covers(String shard) {
        int index = MergedQueues.indexOf(service, shard);
        return index >= 0 && index < Math.max(shards, holders.size());
    }

    /** The new shards among which an old one's rows end up. */
    IntStream heirsOf(int index) {
        return IntStream.iterate(index % shards, heir -> heir < shards, heir -> heir + holders.size());
    }

    /** Those of them that have another name, and so need copies of its idempotency keys. */
    IntStream otherHeirsOf(int index) {
        return heirsOf(index).filter(heir -> heir != index);
    }

    Homes appliedTo(Homes before) {
        return appliedTo(before, _ -> id);
    }

    /**
     * For a group that repeats it alone, whose holders may be out of date. Each new home is only as late as those that it comes
     * of, so it loses to that of any group that remembers more.
     */
    Homes repeatedOn(Homes before) {
        return appliedTo(before, index -> {
            int holder = holders.get(index % holders.size());
            return IntStream.iterate(index % holders.size(), old -> old < holders.size(), old -> old + shards)
                    .mapToObj(old -> Shard.nameOf(service, old))
                    .filter(old -> before.groupOf(old, holder) == holder)
                    .mapToLong(before::epochOf)
                    .max()
                    .orElse(0);
        });
    }

    private Homes appliedTo(Homes before, IntToLongFunction epochOf) {
        Homes after = before.with(service, new Homes.Count(shards, id));
        for (int index = 0; index < shards; index++) {
            after = after.with(
                    Shard.nameOf(service, index),
                    new Homes.Home(holders.get(index % holders.size()), epochOf.applyAsLong(index)));
        }
        return after;
    }

    /** If so, a method with no shard key has so far had all of the service's rows, and could be called with no shard's name. */
    public boolean splitsOnlyShard() {
        return holders.size() == 1;
    }
}
