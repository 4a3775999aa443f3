package dev.stillframe.server.scratch;

import dev.stillframe.core.runtime.host.ScratchFile.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/** One extent at a time, through the system's cache. It works anywhere, and a read that reaches the disk costs about seven times as much. */
record ChannelTransfers(FileChannel channel) implements Transfers {
    @Override
    public void read(List<Extent> extents) {
        for (Extent extent : extents) {
            var _ = transfer(extent, false);
        }
    }

    @Override
    public boolean write(List<Extent> extents) {
        return extents.stream().allMatch(extent -> transfer(extent, true));
    }

    private boolean transfer(Extent extent, boolean writes) {
        ByteBuffer bytes = ByteBuffer.wrap(extent.bytes());
        try {
            for (int count = 1; count > 0 && bytes.hasRemaining(); ) {
                long position = extent.position() + bytes.position();
                count = writes ? channel.write(bytes, position) : channel.read(bytes, position);
            }
            return !bytes.hasRemaining();
        } catch (IOException _) {
            return false;
        }
    }
}
