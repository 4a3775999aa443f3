package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * The release of Stillframe that one process runs. Its peers' may differ.
 *
 * @param newestVersion the highest cluster version that it can run under
 */
public record Software(String release, int newestVersion) {
    public static final Software THIS = new Software(Version.release(), Version.NEWEST);

    /** Tells releases apart in messages that are sent too often for a name. */
    public int mark() {
        return release.hashCode();
    }

    public static Software read(Decoder in) {
        return new Software(in.string(), in.below(Integer.MAX_VALUE));
    }

    public Encoder write(Encoder out) {
        return out.string(release).varint(newestVersion);
    }
}
