package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** What a deployer and another node say to each other of a release that every group has accepted, and none runs yet. */
public record Cue(Release release, Kind kind) implements LinkMessage {
    /** A deployer repeats its cue this often, for as long as it waits. */
    public static final long REPEAT_MICROS = 200_000;

    /** It waits no longer than this. */
    public static final long LONGEST_MICROS = 30_000_000;

    public enum Kind {
        /** From the deployer: rehearse it if you are busy. */
        REHEARSE,
        /** From the deployer, once some reader does: load it in any case. */
        LOAD,
        UNDER_WAY,
        DONE
    }

    public static Cue read(Decoder in) {
        return new Cue(Release.read(in), in.oneOf(Kind.values()));
    }

    public boolean isAnswer() {
        return kind == Kind.UNDER_WAY || kind == Kind.DONE;
    }

    @Override
    public Tag tag() {
        return Tag.CUE;
    }

    @Override
    public void write(Encoder out) {
        release.write(out);
        out.varint(kind.ordinal());
    }
}
