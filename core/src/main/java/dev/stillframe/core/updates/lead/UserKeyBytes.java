package dev.stillframe.core.updates.lead;

import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.EarlierReceipts;
import dev.stillframe.core.updates.block.Receipt;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * What each end user's idempotency keys, or their tombstones, take in a group. To bound its size it forgets those who hold the least, so
 * nobody is charged with another's. A key counts for up to a quarter longer than it lasts. It belongs to whoever has the jobs.
 */
public final class UserKeyBytes {
    private static final int MOST_USERS = 1024;
    private static final int PERIODS = 4;

    /** What a receipt takes beside its caller and its reply, if it is the only one of its block. */
    private static final int RECEIPT_BYTES = 224;

    private final long periodMicros;
    private final long salt;
    private final EarlierReceipts earlier = new EarlierReceipts();

    /** For each period, the bytes that were added in it, by their user's hash. */
    private final TreeMap<Long, Map<Long, Long>> periods = new TreeMap<>();

    /** {@code now} also salts the hashes, so that nobody can pick a subject that shares another's. */
    public UserKeyBytes(long lifetimeMicros, long now) {
        this.periodMicros = Math.ceilDiv(lifetimeMicros, PERIODS);
        this.salt = now;
    }

    /** Counts some more of the keys that earlier leaders stored. It must first be called before any key is added. */
    public void recount(BlockRun run, long now) {
        earlier.goOn(run, (receipt, ageMicros) -> add(receipt, now - ageMicros));
    }

    /** Counts it if it is of a user's idempotency key. */
    public void add(Receipt receipt, long at) {
        String user = receipt.fingerprint().caller();
        if (Request.isUser(user)) {
            add(user, (long) RECEIPT_BYTES + user.length() + receipt.result().size(), at);
        }
    }

    public void add(String user, long bytes, long at) {
        Map<Long, Long> added = periods.computeIfAbsent(Math.floorDiv(at, periodMicros), _ -> new HashMap<>());
        added.merge(hashOf(user), bytes, Long::sum);
        if (added.size() > MOST_USERS) {
            // As Misra and Gries do. The others lose as much, or a newcomer could never overtake them.
            long median = added.values().stream().sorted().toList().get(MOST_USERS / 2);
            added.replaceAll((_, held) -> held - median);
            added.values().removeIf(held -> held <= 0);
        }
    }

    public long heldBy(String user, long now) {
        periods.headMap(Math.floorDiv(now, periodMicros) - PERIODS).clear();
        Long hash = hashOf(user);
        long bytes = 0;
        for (Map<Long, Long> added : periods.values()) {
            bytes += added.getOrDefault(hash, 0L);
        }
        return bytes;
    }

    private long hashOf(String user) {
        long hash = salt;
        for (int i = 0; i < user.length(); i++) {
            hash = (Long.rotateLeft(hash, 29) ^ user.charAt(i)) * 0x9E3779B97F4A7C15L;
        }
        return hash;
    }
}
