package dev.stillframe.core.across.message;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Set;

/**
 * Saves the messages that a resharding would lead astray. Only a group that repeats a lost one has any, since a first one waits for
 * them. Other queues stay: their receivers know what has run, and pass the rest on to the shards that have their keys now.
 *
 * @param before how many shards the service had
 * @param shards how many it has afterwards
 * @param scattered the old shards of which a part has since gone to another group, so that no part knows what has run in the others
 */
public record ReshardedMail(ServiceType service, int before, int shards, Set<String> scattered, Salvage salvage) {
    /** Gives each failed message to its shard's heir, if there is just one. */
    public void bequeathFailed(WritableRows state) {
        if (FailedMessages.shards(state).stream().noneMatch(this::isOfService)) {
            return;
        }
        salvage.takeFailed(message -> goesAstray(message.channel(), message.letter()), event());
        for (FailedMessage failed :
                FailedMessages.all(state).filter(each -> ends(each.keeper())).toList()) {
            String heir = Shard.nameOf(service.name(), indexOf(failed.keeper()) % shards);
            FailedMessages.remove(state, failed);
            var _ = FailedMessages.keep(
                    state,
                    new FailedMessage(failed.message().addressedTo(heir), failed.failure(), failed.stamp()),
                    Long.MAX_VALUE);
        }
    }

    /** A queue that loses an end could get no acknowledgement. A queue is taken whole, so that no message overtakes another. */
    public void failWaiting(WritableRows state) {
        Channel.queued(state).forEach(channel -> {
            if (!Move.isPartial(state, channel.from())
                    && (isOfService(channel.from()) || isOfService(channel.to()))
                    && (ends(channel.from())
                            || ends(channel.to())
                            || channel.waiting(state).anyMatch(letter -> goesAstray(channel, letter)))) {
                salvage.takeQueue(channel, event());
            }
        });
    }

    /** After a split, only a shard key can lead a letter on, and an outcome has no way back. */
    private boolean goesAstray(Channel channel, Letter letter) {
        return shards > before
                && (letter.callback() != null
                        || scattered.contains(channel.to())
                        || (isOfService(channel.to()) && lacksShardKey(letter)));
    }

    private boolean lacksShardKey(Letter letter) {
        ServiceMethod handler = service.method(letter.method());
        return letter.reply() != null || (handler != null && !handler.hasShardKey());
    }

    private String event() {
        return (shards > before ? "a split of " : "a merge of ") + service.name();
    }

    private boolean ends(String shard) {
        return isOfService(shard) && indexOf(shard) >= shards;
    }

    private boolean isOfService(String shard) {
        return indexOf(shard) >= 0 && indexOf(shard) < before;
    }

    private int indexOf(String shard) {
        return MergedQueues.indexOf(service.name(), shard);
    }
}
