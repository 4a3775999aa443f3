package dev.stillframe.server.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.cluster.Topology;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Peers send node 0 batches in two halves. It has the room of a heap of 256 MiB, which four large ones fill. */
class ArrivalsTest {
    private static final Topology TOPOLOGY = new Topology(4, 3);
    private static final int LARGE = 3 << 20;
    private static final int SIBLING = 1;

    private final Arrivals arrivals = new Arrivals(256 << 20);
    private final List<Sender> others =
            IntStream.range(3, 12).mapToObj(Sender::new).toList();
    private final Sender late = others.getLast();

    @Test
    void batchesBeyondTheRoomAreDroppedAndTheirLinksGoOn() {
        others.forEach(sender -> sender.begin(LARGE));
        assertThat(arrivals.heldBytes()).isEqualTo(16 << 20);

        others.forEach(Sender::finish);
        assertThat(others).filteredOn(sender -> !sender.received.isEmpty()).hasSize(4);
        assertThat(arrivals.droppedBatches()).isEqualTo(5);
        assertThat(arrivals.heldBytes()).isZero();

        late.send(LARGE + 1);
        assertThat(late.received).containsExactly(LARGE + 1);
    }

    @Test
    void smallBatchesAndThoseOfTheOwnGroupNeedNoRoom() {
        fill();
        var sibling = new Sender(SIBLING);

        late.send(Arrivals.SMALL_BYTES);
        sibling.send(LARGE);

        assertThat(late.received).containsExactly(Arrivals.SMALL_BYTES);
        assertThat(sibling.received).containsExactly(LARGE);
    }

    @Test
    void aBatchLargerThanTheRoomArrivesAlone() {
        late.send(20 << 20);

        assertThat(late.received).containsExactly(20 << 20);
    }

    @Test
    void aSilentSenderLosesItsRoomAndASlowOneKeepsIt() {
        fill();
        Sender slow = others.get(0);
        Sender silent = others.get(1);
        arrivals.sweep();
        slow.pass(1);
        arrivals.sweep();

        late.send(LARGE);
        slow.finish();
        silent.finish();
        silent.send(1);

        assertThat(late.received).containsExactly(LARGE);
        assertThat(slow.received).containsExactly(LARGE);
        assertThat(silent.received).containsExactly(1);
    }

    @Test
    void aClosedLinkGivesItsRoomBack() {
        fill();

        others.forEach(sender -> sender.acceptor.close(null));

        assertThat(arrivals.heldBytes()).isZero();
    }

    @Test
    void aBatchThatTakesLongIsReportedOnlyAsMoreOfItComes() throws InterruptedException {
        var sibling = new Sender(SIBLING);
        sibling.begin(LARGE);
        TimeUnit.NANOSECONDS.sleep(2 * Link.SLOW_FRAME_NANOS);
        assertThat(sibling.reports).isZero();

        sibling.pass(1);
        assertThat(sibling.reports).isOne();

        sibling.finish();
        TimeUnit.NANOSECONDS.sleep(2 * Link.SLOW_FRAME_NANOS);
        sibling.begin(LARGE);
        assertThat(sibling.reports).isOne();
    }

    private void fill() {
        others.subList(0, 4).forEach(sender -> sender.begin(LARGE));
    }

    /** Both ends of one peer's link. */
    private final class Sender implements Link.Listener {
        private static final byte[] NOTICE = {1};

        final List<Integer> received = new ArrayList<>();
        final Link acceptor;
        int reports;
        private final EmbeddedChannel far = new EmbeddedChannel();
        private final EmbeddedChannel near = new EmbeddedChannel();
        private final Link dialler;
        private ByteBuf underWay = Unpooled.EMPTY_BUFFER;

        Sender(int node) {
            dialler = attach(far, Handshake.dialling(identity(node), 0));
            acceptor = attach(near, Handshake.accepting(identity(0)));
            for (int trip = 0; trip < 3; trip++) {
                near.pipeline().fireChannelRead(output(far));
                far.pipeline().fireChannelRead(output(near));
            }
        }

        void send(int length) {
            begin(length);
            finish();
        }

        void begin(int length) {
            dialler.send(new byte[length], length);
            underWay = output(far);
            pass(length / 2);
        }

        void finish() {
            pass(underWay.readableBytes());
        }

        void pass(int bytes) {
            near.pipeline().fireChannelRead(underWay.readRetainedSlice(bytes));
        }

        @Override
        public void arriving(int node) {
            reports++;
        }

        private Link attach(EmbeddedChannel channel, Handshake handshake) {
            var link = new Link(channel, handshake, new FrameReader(new byte[100], arrivals), this);
            channel.pipeline().addLast(link).fireChannelActive();
            return link;
        }

        private static Handshake.Identity identity(int self) {
            return new Handshake.Identity(() -> TOPOLOGY, self, () -> Secrets.of(new byte[32]), new SecureRandom());
        }

        private static ByteBuf output(EmbeddedChannel channel) {
            ByteBuf all = Unpooled.buffer();
            for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
                all.writeBytes(part);
                part.release();
            }
            return all;
        }

        @Override
        public byte[] notice() {
            return NOTICE;
        }

        @Override
        public void noticed(int node, byte[] notice) {}

        @Override
        public void established(Link link) {}

        @Override
        public void received(int node, byte[] batch, int length) {
            received.add(length);
        }

        @Override
        public void closed(Link link, Throwable failure) {
            assertThat(failure).isNull();
        }
    }
}
