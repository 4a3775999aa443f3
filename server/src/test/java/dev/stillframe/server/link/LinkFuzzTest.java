package dev.stillframe.server.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LinkFuzzTest {
    private static final Topology TOPOLOGY = new Topology(2, 3);
    private static final byte[] SECRET = new byte[32];
    private static final byte[] NOTICE = {1};
    private static final int PROOF_FRAME_BYTES = 36;

    @Property(seed = "1", tries = 300)
    void batchesArriveWholeHoweverTheBytesAreCut(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var dialler = End.dialler(SECRET);
        var acceptor = End.acceptor();
        shakeHands(dialler, acceptor, UnaryOperator.identity());
        var sent = new ArrayList<byte[]>();
        for (int i = 0; i < 20; i++) {
            sent.add(bytes(random, 1 + random.nextInt(300)));
            dialler.link.send(sent.getLast(), sent.getLast().length);
        }

        byte[] stream = dialler.output();
        for (int at = 0, end; at < stream.length; at = end) {
            end = Math.min(stream.length, at + 1 + random.nextInt(random.nextBoolean() ? 5 : 500));
            acceptor.input(Arrays.copyOfRange(stream, at, end));
        }

        assertThat(acceptor.batches).containsExactlyElementsOf(sent);
    }

    @Property(seed = "2", tries = 1_000)
    void aHandshakeWithAnyBitChangedAdmitsNobody(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var dialler = End.dialler(SECRET);
        var acceptor = End.acceptor();
        int damaged = random.nextInt(3);
        int[] untilDamage = {damaged};

        shakeHands(dialler, acceptor, message -> {
            if (untilDamage[0]-- == 0) {
                // The dialler's roster follows its proof, and is no part of the handshake.
                int length = damaged == 2 ? PROOF_FRAME_BYTES : message.length;
                message[random.nextInt(length)] ^= (byte) (1 << random.nextInt(8));
            }
            return message;
        });

        assertThat(acceptor.established).isFalse();
        assertThat(acceptor.failures).allMatch(MalformedException.class::isInstance);
        assertThat(dialler.failures).allMatch(MalformedException.class::isInstance);
    }

    @Property(seed = "3", tries = 1_000)
    void noiseIsTurnedAwayAsMalformed(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var acceptor = End.acceptor();
        byte[] noise = bytes(random, 600);
        if (random.nextBoolean()) {
            Arrays.fill(noise, 0, 3, (byte) 0); // A plausible length, so that the noise gets past the framing.
        }

        acceptor.input(noise);

        assertThat(acceptor.failures).singleElement().isInstanceOf(MalformedException.class);
        assertThat(acceptor.channel.isOpen()).isFalse();
    }

    @Example
    void aRecordedHandshakeIsOfNoUse() {
        var recorded = new ArrayList<byte[]>();
        shakeHands(End.dialler(SECRET), End.acceptor(), message -> {
            recorded.add(message);
            return message;
        });
        var acceptor = End.acceptor();

        acceptor.input(recorded.getFirst());
        acceptor.input(recorded.getLast());

        assertThat(acceptor.failures.getFirst()).hasMessageContaining("does not have this cluster's key");
    }

    @Example
    void anotherClustersNodeIsTurnedAway() {
        var dialler = End.dialler(bytes(new SplittableRandom(1), 32));
        var acceptor = End.acceptor();

        shakeHands(dialler, acceptor, UnaryOperator.identity());

        assertThat(dialler.failures.getFirst()).hasMessageContaining("does not have this cluster's key");
        assertThat(acceptor.established).isFalse();
    }

    @Example
    void onlyAReleaseThatSharesAClusterVersionIsAnswered() {
        assertThat(answersTo(Version.NEWEST, Version.NEWEST + 1)).hasSize(1);
        for (int apart : new int[] {Version.OLDEST - 1, Version.NEWEST + 1}) {
            assertThatThrownBy(() -> answersTo(apart, apart)).hasMessageContaining("cannot run side by side");
        }
    }

    private static List<byte[]> answersTo(int oldest, int newest) {
        List<byte[]> sent = new ArrayList<>();
        Handshake.dialling(End.identity(0, SECRET), 1).begin(sent::add);
        byte[] hello = ByteBuffer.wrap(sent.removeFirst())
                .putInt(8, oldest)
                .putInt(12, newest)
                .array();
        Handshake.accepting(End.identity(1, SECRET)).receive(hello, sent::add);
        return sent;
    }

    @Example
    void anotherVersionIsNamed() {
        byte[] hello = Arrays.copyOfRange(End.dialler(SECRET).output(), 4, 44);
        hello[7] = 9;

        assertThatThrownBy(() -> Handshake.accepting(End.identity(1, SECRET)).receive(hello, _ -> {}))
                .hasMessageContaining("version 9");
    }

    @Example
    void aStrangerCannotMakeANodeAllocate() {
        var acceptor = End.acceptor();

        acceptor.input(new byte[] {0, 16, 0, 0});

        assertThat(acceptor.failures.getFirst()).hasMessageContaining("the limit is 256");
    }

    private static void shakeHands(End dialler, End acceptor, UnaryOperator<byte[]> network) {
        acceptor.input(network.apply(dialler.output()));
        dialler.input(network.apply(acceptor.output()));
        acceptor.input(network.apply(dialler.output()));
    }

    private static byte[] bytes(SplittableRandom random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static final class End implements Link.Listener {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final List<byte[]> batches = new ArrayList<>();
        final List<Throwable> failures = new ArrayList<>();
        final Link link;
        boolean established;

        End(Handshake handshake) {
            link = new Link(channel, handshake, new FrameReader(new byte[100], new Arrivals(0)), this);
            channel.pipeline().addLast(link).fireChannelActive();
        }

        static Handshake.Identity identity(int self, byte[] secret) {
            return new Handshake.Identity(() -> TOPOLOGY, self, () -> Secrets.of(secret), new SecureRandom());
        }

        static End dialler(byte[] secret) {
            return new End(Handshake.dialling(identity(0, secret), 1));
        }

        static End acceptor() {
            return new End(Handshake.accepting(identity(1, SECRET)));
        }

        void input(byte[] bytes) {
            channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(bytes));
        }

        byte[] output() {
            ByteBuf all = Unpooled.buffer();
            for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
                all.writeBytes(part);
                part.release();
            }
            return ByteBufUtil.getBytes(all);
        }

        @Override
        public byte[] notice() {
            return NOTICE;
        }

        @Override
        public void noticed(int node, byte[] notice) {
            assertThat(notice).isEqualTo(NOTICE);
        }

        @Override
        public void established(Link link) {
            established = true;
        }

        @Override
        public void received(int node, byte[] batch, int length) {
            batches.add(Arrays.copyOf(batch, length));
        }

        @Override
        public void closed(Link link, Throwable failure) {
            failures.add(failure);
        }
    }
}
