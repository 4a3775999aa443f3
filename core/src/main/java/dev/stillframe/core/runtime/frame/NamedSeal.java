package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * The stamp of a certified block, with the name of the history that the block is of. A group that has gone back to old disks may
 * use a stamp again, but not under the same name.
 */
public record NamedSeal(long name, long stamp) {
    public static final long UNNAMED = 0;

    public static NamedSeal read(Decoder in) {
        return new NamedSeal(in.i64(), in.i64());
    }

    public void write(Encoder out) {
        out.i64(name).i64(stamp);
    }

    public boolean isNamed() {
        return name != UNNAMED;
    }
}
