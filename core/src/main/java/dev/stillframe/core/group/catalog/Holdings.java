package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Rows;
import java.util.List;

/** What a group tells a drop's first round: its releases, which must be the same in all, and what it keeps of others. */
public record Holdings(List<Release> releases, Leftovers leftovers) {
    public static Holdings of(Rows state) {
        return new Holdings(Deployment.of(state.get(Deployment.key())).releases(), Leftovers.of(state));
    }

    public static Holdings parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Holdings(in.list(Release::read), Leftovers.read(in));
    }

    public byte[] toBytes() {
        return leftovers.write(new Encoder().list(releases, Release::write)).toBytes();
    }
}
