package dev.stillframe.core.across.message;

import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the removal of a group with no shard would still delete. */
public final class Belongings {
    private Belongings() {}

    /** Names them, with advice, or gives null if there are none. */
    public static @Nullable String describe(Rows state) {
        if (FailedMessages.shards(state).stream().anyMatch(Salvage::isKeeper)
                || Channel.queued(state).stream().map(Channel::from).anyMatch(Salvage::isKeeper)) {
            return "messages from before it lost updates. See `stillframe messages list`, retry or drop them, and wait until they have run";
        }
        boolean hasQueues = hasShardSent(state)
                || Stream.of(PlatformRow.RECEIVED, PlatformRow.TIMERS, PlatformRow.FAILED)
                        .anyMatch(space -> !StateKeys.under(state, space.key().toBytes(), 1)
                                .isEmpty());
        return hasQueues || !Leftovers.of(state).tables().isEmpty()
                ? "rows or messages of a removed service. Deploy a version that has it, and move it"
                : null;
    }

    private static boolean hasShardSent(Rows state) {
        byte[] end = PlatformRow.CHANNELS.endOfSpace();
        for (byte[] key = state.firstKey(PlatformRow.CHANNELS.key().toBytes(), end); key != null; ) {
            String sender = Channel.inKey(PlatformRow.CHANNELS, key).from();
            if (!Salvage.isKeeper(sender)) {
                return true;
            }
            key = state.firstKey(
                    StateKeys.after(PlatformRow.CHANNELS.key().string(sender).toBytes()), end);
        }
        return false;
    }
}
