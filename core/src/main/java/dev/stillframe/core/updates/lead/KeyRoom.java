package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.ReceiptTable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shares a group's room for idempotency keys among its services, for one block. No key can be dropped to make room, so a
 * service may hold only a multiple of what is still free. The one that holds the most is refused first, and leaves the rest to
 * the others. Each also has a small part that no other can take, however many have had a burst.
 */
public final class KeyRoom {
    private static final int TIMES_FREE = 7;

    /** An update that makes its tables smaller may go on for longer, so that a service at its limit can still delete. */
    private static final int TIMES_FREE_TO_SHRINK = 15;

    /** End users are refused sooner, so that all of them together leave room for programs. */
    private static final int TIMES_FREE_FOR_USERS = 3;

    /** One user may hold one part in this many of what users may still take. */
    private static final int USER_PARTS = 32;

    /** The services' own parts are together one in this many of the room. */
    private static final int OWN_PARTS = 16;

    private final Settings settings;
    private final BlockRun run;
    private final Snapshot state;
    private final long ownPartsBytes;
    private final long sharedBytes;
    private @Nullable Map<String, Long> held;

    /** {@code state} is the one that the block starts from. */
    KeyRoom(Settings settings, BlockRun run, Snapshot state) {
        long limit = settings.keyRoomBytes();
        this.settings = settings;
        this.run = run;
        this.state = state;
        this.ownPartsBytes = limit / OWN_PARTS;
        this.sharedBytes = limit - ownPartsBytes;
    }

    /** Refuses, before it runs, an update that would have no room whatever it did. */
    public void checkBeforeRun(String shard) throws Refusal {
        if (!admits(shard, TIMES_FREE_TO_SHRINK, 0)) {
            throw full(serviceOf(shard));
        }
    }

    public void checkAfterRun(String shard, UpdateAttempt.Ready ready) throws Refusal {
        if (!admits(shard, TIMES_FREE, 0) && !shrinks(ready)) {
            throw full(serviceOf(shard));
        }
    }

    /** Refuses an end user who holds {@code heldBytes}, if that is over their part. Those who hold the most are refused first. */
    public void checkUser(String shard, long heldBytes) throws Refusal {
        // Each byte that a service takes also lowers its limit.
        long spareBytes = heldBytes * USER_PARTS * (TIMES_FREE_FOR_USERS + 1);
        if (!admits(shard, TIMES_FREE_FOR_USERS, spareBytes)) {
            throw full(admits(shard, TIMES_FREE_FOR_USERS, 0) ? "this user" : serviceOf(shard));
        }
    }

    private static boolean shrinks(UpdateAttempt.Ready ready) {
        return ready.inputs().failure() == null
                && ready.execution().transaction().growth() < 0;
    }

    private boolean admits(String shard, int timesFree, long spareBytes) {
        if (run.keyBytes() + spareBytes <= timesFree * (sharedBytes - run.keyBytes())) {
            return true;
        }
        if (held == null) {
            held = measure();
        }
        long free =
                sharedBytes - held.values().stream().mapToLong(Long::longValue).sum();
        return held.getOrDefault(run.catalog().serviceNameOf(shard), 0L) + spareBytes
                <= Math.max(timesFree * free, ownPartsBytes / Math.max(1, held.size()));
    }

    /**
     * Divides the keys' bytes among the group's services, as their shelves divide the tree's. A split's copies do not count,
     * since they or their originals go when it ends.
     */
    private Map<String, Long> measure() {
        Catalog catalog = run.catalog();
        Reshard reshard = Reshard.of(state);
        Map<String, Long> shelves = ReceiptTable.keyBytesOf(state);
        double all =
                Math.max(1, shelves.values().stream().mapToLong(Long::longValue).sum());
        Map<String, Long> bytes = new HashMap<>();
        catalog.shards().stream()
                .filter(shard -> shard.group() == settings.group())
                .forEach(shard -> bytes.put(shard.service().name(), 0L));
        shelves.forEach((shard, own) -> {
            if (catalog.isShard(shard) || reshard == null || !reshard.plan().covers(shard)) {
                bytes.merge(catalog.serviceNameOf(shard), (long) (own / all * run.keyBytes()), Long::sum);
            }
        });
        return bytes;
    }

    private String serviceOf(String shard) {
        return run.catalog().serviceNameOf(shard);
    }

    private Refusal full(String holder) {
        return Overload.IDEMPOTENCY_KEYS.refusal(holder + " holds too many idempotency keys in "
                + Topology.groupName(settings.group()) + " ("
                + settings.limits().describe(Limit.IDEMPOTENCY_HEAP_PERCENT) + ")");
    }
}
