package dev.stillframe.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HotBuffersTest {
    private final HotBuffers buffers = new HotBuffers(PooledByteBufAllocator.DEFAULT, 1024, new LoopOwner());

    @Test
    void aBufferIsLentAgainOnlyOnceEverySliceOfItIsReleased() {
        ByteBuf first = buffers.directBuffer(10).writeInt(7);
        ByteBuf slice = first.retainedSlice();
        first.release();

        assertThat(buffers.directBuffer(10)).isNotSameAs(first);
        assertThat(slice.readInt()).isEqualTo(7);

        slice.release();
        assertThat(buffers.directBuffer(10)).isSameAs(first);
        assertThat(first.readableBytes()).isZero();
    }

    @Test
    void anyNumberMayBeHeldAtOnce() {
        List<ByteBuf> held = IntStream.range(0, 50)
                .mapToObj(number -> buffers.directBuffer(number * 40).writeInt(number))
                .toList();

        assertThat(held.stream().map(ByteBuf::readInt))
                .containsExactlyElementsOf(IntStream.range(0, 50).boxed().toList());
    }
}
