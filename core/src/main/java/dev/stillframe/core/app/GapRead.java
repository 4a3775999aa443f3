package dev.stillframe.core.app;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.util.Arrays;

/**
 * A table's hidden read, which tells whether a scan's gap has rows. A routed scan may run from {@code (n, 0)} to {@code (n + 1, 0)},
 * and its gap is the keys of {@code n + 1} below zero, if those belong in another shard.
 */
public final class GapRead {
    private static final String SUFFIX = IndexType.SEPARATOR + "gap";

    /** The context of any read, as this one uses it. */
    public interface Scanner {
        /** Whether its shard has a row between these bytes of keys. */
        boolean hasRows(TableType table, byte[] from, byte[] to);
    }

    private GapRead() {}

    static ServiceMethod of(TableType table, int number) throws UnsupportedTypeException {
        Codecs codecs = table.service().program().codecs();
        return new ServiceMethod(
                table.service(),
                table.name() + SUFFIX,
                ServiceMethod.Kind.READ,
                number,
                codecs.of(byte[].class),
                codecs.of(Boolean.class),
                (cx, argument) -> {
                    var in = new Decoder((byte[]) argument);
                    return ((Scanner) cx).hasRows(table, in.bytes(), in.bytes());
                });
    }

    public static boolean isOne(ServiceMethod method) {
        return method.name().endsWith(SUFFIX);
    }

    /** The argument for a range between keys of neighbouring shard keys. The gap begins with the first byte that tells them apart. */
    public static byte[] ask(TableType table, Object low, Object high) {
        byte[] to = table.key().toBytes(high);
        byte[] from = Arrays.copyOf(to, Arrays.mismatch(table.key().toBytes(low), to) + 1);
        return new Encoder().bytes(from).bytes(to).toBytes();
    }
}
