package dev.stillframe.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class DialTest {
    /** Its greeting has been acknowledged by then, so nothing else would show that the other end has gone. */
    @Test
    void aDiallerThatWaitsForAnAnswerProbesItsPeer() throws IOException {
        var transport = new Transport();
        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = transport
                    .connect((InetSocketAddress) silent.getLocalSocketAddress(), _ -> {})
                    .channel();
            Polling.until(transport, channel::isActive);

            assertThat(channel.config().getOption(ChannelOption.SO_KEEPALIVE)).isEqualTo(Epoll.isAvailable());
            if (Epoll.isAvailable()) {
                assertThat(channel.config().getOption(EpollChannelOption.TCP_KEEPIDLE))
                        .isOne();
            }
        } finally {
            Polling.close(transport);
        }
    }
}
