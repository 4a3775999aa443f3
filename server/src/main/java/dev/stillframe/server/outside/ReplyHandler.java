package dev.stillframe.server.outside;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;

/** Gives what arrives on a connection to the exchange that is using it. Whatever nobody has asked for closes the connection. */
final class ReplyHandler extends SimpleChannelInboundHandler<HttpObject> {
    private @Nullable Exchange exchange;

    void serve(@Nullable Exchange next) {
        exchange = next;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (exchange == null) {
            var _ = context.close();
        } else {
            exchange.receive(part);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        exceptionCaught(context, new ClosedChannelException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (exchange != null) {
            exchange.fail(cause);
        }
        var _ = context.close();
    }
}
