package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A group's row about the last message that it handled out of turn, which shows that one end of its channel has gone back.
 * It serves only to tell the operator.
 *
 * @param handled the number of the message that was handled before it
 * @param next its own number
 */
public record LostHistory(Channel channel, long handled, long next, long stamp) {
    private static final long SHOWN_MICROS = TimeUnit.DAYS.toMicros(1);

    /** Hears of each message that is handled, and of the one before. */
    public static void note(WritableRows state, MessageName before, Message message, long stamp) {
        if (message.sequence() != before.sequence() + 1) {
            Encoder row = message.channel().write(new Encoder());
            state.put(
                    key(),
                    row.varint(before.sequence())
                            .varint(message.sequence())
                            .i64(stamp)
                            .toBytes());
        }
    }

    public static Stream<String> warnings(Rows state, long stamp) {
        return Stream.ofNullable(state.get(key()))
                .map(Decoder::new)
                .map(in -> new LostHistory(Channel.read(in), in.varint(), in.varint(), in.i64()))
                .filter(lost -> ClusterClock.elapsedMicros(lost.stamp(), stamp) < SHOWN_MICROS)
                .map(LostHistory::describe);
    }

    private String describe() {
        String loss = next <= handled
                ? channel.from() + " has lost updates: it has forgotten that it sent messages " + next + " to "
                        + handled + " to " + channel.to() + ", which ran"
                : channel.to() + " has lost updates: it has forgotten that it ran messages " + (handled + 1) + " to "
                        + (next - 1) + " from " + channel.from();
        return loss + ". Its group was started on old disks, or lost its majority. New messages run. Check the data of "
                + "both services, or restore a backup. This is shown for a day";
    }

    private static byte[] key() {
        return PlatformRow.LOST_MESSAGES.key().toBytes();
    }
}
