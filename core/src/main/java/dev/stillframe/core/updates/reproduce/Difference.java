package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * A replica tells a sibling of its {@link Objection}. The sibling may run the release before, which ends at a message that it does not
 * know. So this travels behind a {@link Finding} about no block, and that release reads no further.
 *
 * @param release the {@link Software#mark} of the sender
 * @param block names the update and its height
 */
public record Difference(int release, String block) implements LinkMessage {
    private static final Finding OF_NO_BLOCK = new Finding(new byte[Sha256.BYTES], Finding.Kind.OTHER_RELEASE, 0, 0);

    /** Reads what follows the finding. */
    public static Difference read(Decoder in) {
        return new Difference(in.i32(), in.string());
    }

    @Override
    public Tag tag() {
        return Tag.FINDING;
    }

    @Override
    public void write(Encoder out) {
        OF_NO_BLOCK.write(out);
        out.i32(release).string(block);
    }
}
