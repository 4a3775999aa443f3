package dev.stillframe.server.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.PemFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** One end has taken its session over, and the other keeps Netty's handler, as a node of 0.2.0 does. */
@ParameterizedClass
@EnumSource(names = {"JDK", "OPENSSL_REFCNT"})
class RecordsTest {
    private static final int[] LENGTHS = {0, 1, 300, 16_380, 16_381, 65_536, 300_000, 7};

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteArrayOutputStream taken = new ByteArrayOutputStream();
    private final EmbeddedChannel peer = new EmbeddedChannel();
    private final ByteBuf socket = Unpooled.buffer();
    private final Records records;

    RecordsTest(SslProvider provider, @TempDir Path folder) throws Exception {
        NodeFolder node =
                ClusterPlan.loopback(1, 1, 7000).withTls().create(folder).node(0);
        var own = new EmbeddedChannel();
        SslHandler handler = SslContextBuilder.forServer(
                        PemFile.privateKey(node.tlsKey()), PemFile.certificate(node.tlsCertificate()))
                .sslProvider(provider)
                .protocols("TLSv1.3")
                .build()
                .newHandler(own.alloc());
        own.pipeline().addLast(handler);
        peer.pipeline()
                .addLast(SslContextBuilder.forClient()
                        .trustManager(PemFile.certificate(node.authorityCertificate()))
                        .endpointIdentificationAlgorithm(null)
                        .build()
                        .newHandler(peer.alloc()));
        for (int step = 0; step < 3; step++) {
            own.writeInbound(outputOf(peer));
            peer.writeInbound(outputOf(own));
        }
        records = new Records(handler.engine(), new Buffers(), socket::writeBytes);
        own.pipeline().remove(handler);
    }

    @Test
    void framesOfAnyLengthArriveWhole() throws SSLException {
        for (int length : LENGTHS) {
            byte[] frame = bytes(length + 3);
            records.send(frame, length);
            peer.writeInbound(socket.readBytes(socket.readableBytes()));

            ByteBuf arrived = Unpooled.buffer();
            for (ByteBuf part = peer.readInbound(); part != null; part = peer.readInbound()) {
                arrived.writeBytes(part);
                part.release();
            }
            assertThat(ByteBufUtil.getBytes(arrived))
                    .isEqualTo(ByteBuffer.allocate(4 + length)
                            .putInt(length)
                            .put(frame, 0, length)
                            .array());
        }
    }

    @Test
    void nothingIsKeptBackHoweverTheRecordsAreCut() throws SSLException {
        for (int most : new int[] {3, 700, 20_000, 65_536}) {
            var sent = new ByteArrayOutputStream();
            for (int length : LENGTHS) {
                byte[] part = bytes(length);
                sent.writeBytes(part);
                peer.writeOutbound(Unpooled.wrappedBuffer(part));
            }
            taken.reset();
            for (ByteBuf stream = outputOf(peer); stream.isReadable(); ) {
                assertThat(receive(stream.readSlice(Math.min(stream.readableBytes(), most - random.nextInt(3)))))
                        .isTrue();
            }

            assertThat(taken.toByteArray()).isEqualTo(sent.toByteArray());
        }
    }

    @Test
    void aDamagedRecordIsAFailure() {
        peer.writeOutbound(Unpooled.wrappedBuffer(bytes(100)));
        ByteBuf stream = outputOf(peer);
        stream.setByte(50, stream.getByte(50) ^ 1);

        assertThatThrownBy(() -> receive(stream)).isInstanceOf(SSLException.class);
        assertThat(taken.size()).isZero();
    }

    @Test
    void whatComesBeforeTheEndIsTaken() throws SSLException {
        peer.writeOutbound(Unpooled.wrappedBuffer(bytes(100)));
        var _ = peer.pipeline().get(SslHandler.class).closeOutbound();

        assertThat(receive(outputOf(peer))).isFalse();
        assertThat(taken.size()).isEqualTo(100);
    }

    private boolean receive(ByteBuf bytes) throws SSLException {
        return records.receive(bytes, plain -> taken.writeBytes(ByteBufUtil.getBytes(plain)));
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static ByteBuf outputOf(EmbeddedChannel channel) {
        ByteBuf all = Unpooled.directBuffer();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            all.writeBytes(part);
            part.release();
        }
        return all;
    }
}
