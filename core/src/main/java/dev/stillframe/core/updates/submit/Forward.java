package dev.stillframe.core.updates.submit;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.TokenMark;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.updates.block.Identity;

/**
 * A command for the leader of one term. No other leader takes it, so a late copy cannot outlive a refusal.
 *
 * @param term 0 to ask only who leads
 * @param inDoubt whether a copy sent in an earlier term may be in the log
 * @param after the frame of the caller's token, which the block's stamp must exceed
 * @param detour the node through which the reply should come, or the sender itself
 * @param keyMark that of the client key which asked for it, as {@link dev.stillframe.core.runtime.host.KeyRights} takes it
 */
public record Forward(
        Identity.Attempt attempt,
        long term,
        boolean inDoubt,
        long after,
        long allowedMicros,
        int detour,
        long keyMark,
        Command command)
        implements LinkMessage {
    public static Forward read(Decoder in, Topology topology) {
        return new Forward(
                Identity.Attempt.read(in),
                in.varint(),
                in.bool(),
                in.i64(),
                in.varint(),
                in.below(topology.nodes()),
                in.i64(),
                Command.read(in));
    }

    /** The {@link TokenMark} of a client's token, whose frame is {@link #after}. */
    public long tokenMark() {
        return switch (command) {
            case Command.Call call -> TokenMark.of(call.request().token());
            case Command.Recall recall -> TokenMark.of(recall.request().token());
            default -> TokenMark.NONE;
        };
    }

    @Override
    public Tag tag() {
        return Tag.FORWARD;
    }

    @Override
    public void write(Encoder out) {
        command.write(attempt.writeTo(out)
                .varint(term)
                .bool(inDoubt)
                .i64(after)
                .varint(allowedMicros)
                .varint(detour)
                .i64(keyMark));
    }
}
