package dev.stillframe.bench.load;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Visits packed into arrays, about 100 bytes each, which give the collector nothing to trace. */
public final class Ledger {
    private static final int CHUNK_BYTES = 128 << 10;

    private final List<byte[]> chunks = new ArrayList<>();
    private final Encoder open = new Encoder(2 * CHUNK_BYTES);

    public void add(Visit visit) {
        visit.write(open);
        if (open.size() >= CHUNK_BYTES) {
            chunks.add(open.toBytes());
            open.truncate(0);
        }
    }

    /** The visits of all these ledgers, in a stream that splits well. */
    public static Stream<Visit> visits(List<Ledger> ledgers) {
        List<byte[]> all = new ArrayList<>();
        for (Ledger ledger : ledgers) {
            all.addAll(ledger.chunks);
            all.add(ledger.open.toBytes());
        }
        return all.stream().mapMulti((chunk, sink) -> {
            for (Decoder in = new Decoder(chunk); in.remaining() > 0; ) {
                sink.accept(Visit.read(in));
            }
        });
    }
}
