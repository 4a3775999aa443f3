package dev.stillframe.core.across.message;

import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the removal of a group with no shard would still delete. */
public final class Belongings {
    private Belongings() {}

    /** Names them, with advice, or gives null if there are none. */
    public static @Nullable String describe(Rows state) {
        List<Channel> channels = Channel.all(state);
        if (FailedMessages.shards(state).stream().anyMatch(Salvage::isKeeper)
                || channels.stream()
                        .anyMatch(each -> Salvage.isKeeper(each.from())
                                && each.backlog(state).count() > 0)) {
            return "messages from before it lost updates. See `stillframe messages list`, retry or drop them, and wait until they have run";
        }
        boolean hasQueues = channels.stream().anyMatch(each -> !Salvage.isKeeper(each.from()))
                || Stream.of(PlatformRow.RECEIVED, PlatformRow.TIMERS, PlatformRow.FAILED)
                        .anyMatch(space -> !StateKeys.under(state, space.key().toBytes(), 1)
                                .isEmpty());
        return hasQueues || !Leftovers.of(state).tables().isEmpty()
                ? "rows or messages of a removed service. Deploy a version that has it, and move it"
                : null;
    }
}
