package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Result;
import java.util.List;

/** What one update of a block came to: its result, and the messages that it sent. */
public record Effect(Result result, List<Sent> sent) {
    /** A message that was added to a channel. */
    public record Sent(Channel channel, long sequence, String method) {}

    static Effect read(Decoder in) {
        return new Effect(Result.read(in), in.list(sent -> new Sent(Channel.read(sent), sent.varint(), sent.string())));
    }

    public void write(Encoder out) {
        Result.write(result, out);
        out.list(
                sent,
                (message, to) ->
                        message.channel().write(to).varint(message.sequence()).string(message.method()));
    }
}
