package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.group.state.Rows;
import java.util.List;

/**
 * What one group says of the messages to and from a service that is being resharded. Its coordinator asks only whether the two
 * counts are equal, as when none waits, and whether they are 0, which spares the service a round of draining.
 */
record Traffic(long sent, long pruned) {
    private static final int MOST_LOOKED_AT = 256;

    static Traffic of(Rows state, Reshard own) {
        List<Channel> used = Channel.firstUsed(state, MOST_LOOKED_AT);
        long ever = used.size() == MOST_LOOKED_AT || used.stream().anyMatch(own::touches) ? 1 : 0;
        long waiting = Channel.queued(state).stream()
                .filter(channel -> own.touches(channel) && !Move.isPartial(state, channel.from()))
                .count();
        return new Traffic(ever + waiting, ever);
    }
}
