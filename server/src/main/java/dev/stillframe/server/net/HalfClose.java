package dev.stillframe.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;

/** Ends the sending side of a client's connection, in TLS too, and leaves the other open. */
public final class HalfClose {
    private HalfClose() {}

    /** For a channel with nothing left to write. It goes as a task, since Netty starts no flush inside another. */
    public static void endOutput(Channel channel) {
        channel.eventLoop().execute(() -> {
            if (channel.isActive()) {
                var _ = sayLastWord(channel).addListener(_ -> {
                    var _ = ((DuplexChannel) channel).shutdownOutput();
                });
            }
        });
    }

    private static ChannelFuture sayLastWord(Channel channel) {
        return switch (channel.pipeline().first()) {
            case ClientTls tls -> tls.sendCloseNotify(channel.pipeline().firstContext());
            case SslHandler tls -> tls.closeOutbound();
            case null, default -> channel.newSucceededFuture();
        };
    }
}
