package dev.stillframe.server.scratch;

import dev.stillframe.core.runtime.host.ScratchFile.Extent;
import java.util.List;

/** One thread's way to an open file. Calls block. */
interface Transfers {
    /** An extent that cannot be read is left as it was. */
    void read(List<Extent> extents);

    /** Returns whether all were written. */
    boolean write(List<Extent> extents);
}
