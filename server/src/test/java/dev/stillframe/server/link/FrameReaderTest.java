package dev.stillframe.server.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] scratch = new byte[100];
    private final Arrivals arrivals = new Arrivals(0);

    @Test
    void framesThatArriveInPartsBetweenEachOtherStayWhole() {
        List<Peer> peers = Stream.generate(Peer::new).limit(3).toList();

        while (peers.stream().anyMatch(peer -> peer.unread.isReadable())) {
            peers.get(random.nextInt(peers.size())).pass(random.nextInt(80));
        }

        peers.forEach(peer -> assertThat(peer.received).containsExactlyElementsOf(peer.sent));
    }

    @Test
    void aFrameWhosePartsFollowEachOtherNeedsNoArray() {
        var peer = new Peer();

        while (peer.unread.isReadable()) {
            peer.pass(7);
        }

        assertThat(peer.inScratch)
                .isEqualTo(peer.sent.stream()
                        .filter(frame -> frame.length <= scratch.length)
                        .count());
    }

    private final class Peer implements FrameReader.Sink {
        final FrameReader reader = new FrameReader(scratch, arrivals);
        final ByteBuf unread = Unpooled.buffer();
        final List<byte[]> sent = new ArrayList<>();
        final List<byte[]> received = new ArrayList<>();
        long inScratch;

        Peer() {
            for (int i = 0; i < 500; i++) {
                byte[] frame = new byte[random.nextInt(130)];
                random.nextBytes(frame);
                sent.add(frame);
                unread.writeInt(frame.length).writeBytes(frame);
            }
        }

        void pass(int bytes) {
            reader.read(unread.readSlice(Math.min(bytes, unread.readableBytes())), this);
        }

        @Override
        public int maxFrameBytes() {
            return 1000;
        }

        @Override
        public boolean mayLoseFrame() {
            return true;
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public void frame(byte[] bytes, int length) {
            inScratch += bytes == scratch ? 1 : 0;
            received.add(Arrays.copyOf(bytes, length));
        }
    }
}
