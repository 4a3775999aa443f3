package dev.stillframe.core.group.work;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** What a node tells its group of a long run, in case it does not survive it. */
public record Suspicion(long fingerprint, Stage stage) implements LinkMessage {
    public enum Stage {
        RUNNING,
        ENDED,
        GIVEN_UP,

        /** The sender has seen two nodes fall silent under it. */
        OUTLIVED_TWO
    }

    public static Suspicion read(Decoder in) {
        return new Suspicion(in.i64(), in.oneOf(Stage.values()));
    }

    @Override
    public Tag tag() {
        return Tag.SUSPICION;
    }

    @Override
    public void write(Encoder out) {
        out.i64(fingerprint).varint(stage.ordinal());
    }
}
