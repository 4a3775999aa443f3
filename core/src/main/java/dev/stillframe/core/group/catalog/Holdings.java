package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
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

    /** Also names a removed {@code service.table} that may have no rows here, and so no prefix. */
    public Holdings withTable(String name) {
        int dot = name.indexOf('.');
        List<Leftovers.Table> tables = new ArrayList<>(leftovers.tables());
        tables.add(new Leftovers.Table(name.substring(0, dot), name.substring(dot + 1), 0, false));
        return new Holdings(releases, new Leftovers(tables, leftovers.services()));
    }

    public byte[] toBytes() {
        return leftovers.write(new Encoder().list(releases, Release::write)).toBytes();
    }
}
