package dev.stillframe.core.runtime.survey;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;

/** The heap that a node has for the constants of one more jar, its share for all code, and the versions that it has loaded already. */
public record CodeRoom(long bytes, long shareBytes, List<String> versions) {
    public boolean fits(String version, long constantBytes) {
        return constantBytes <= bytes || versions.contains(version);
    }

    /** A seat with no group has no share, and is held to a third of what it has free. */
    public long shareForShardsBytes() {
        return shareBytes == Long.MAX_VALUE ? bytes / 3 : shareBytes;
    }

    static CodeRoom read(Decoder in) {
        return new CodeRoom(in.varint(), in.i64(), in.list(Decoder::string));
    }

    void write(Encoder out) {
        out.varint(bytes).i64(shareBytes).list(versions, (version, to) -> to.string(version));
    }
}
