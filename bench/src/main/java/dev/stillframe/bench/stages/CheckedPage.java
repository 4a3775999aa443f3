package dev.stillframe.bench.stages;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.market.Table;
import dev.stillframe.bench.model.PageWriter;
import dev.stillframe.bench.model.Rows;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.runtime.call.Request;
import java.util.zip.CRC32C;

/** A page's request, and the length and checksum of what the model says that its answer starts with. */
record CheckedPage(Request request, int length, long checksum, int subReads) {
    private record FirstRows(Market market) implements Rows {
        @Override
        public long[] get(Table table, int id) {
            return market.firstRow(table, id);
        }

        @Override
        public void called(Shard shard) {}

        @Override
        public void called(Service service, int key) {}
    }

    static CheckedPage of(Market market, Call.Page page) {
        PageWriter.Expected expected = PageWriter.write(market, new FirstRows(market), page);
        byte[] start = ("{\"result\":" + expected.result() + ",").getBytes(UTF_8);
        Request request = Request.read(
                "storefront", page.kind().label().intern(), page.argument().getBytes(UTF_8), null);
        return new CheckedPage(request, start.length, checksumOf(start, start.length), expected.subReads());
    }

    void check(byte[] answer, long answerSubReads) {
        if (answer.length < length || checksumOf(answer, length) != checksum || answerSubReads != subReads) {
            throw new ClusterException("the %s page of %s is wrong: %s"
                    .formatted(request.method(), new String(request.argument(), UTF_8), new String(answer, UTF_8)));
        }
    }

    private static long checksumOf(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return crc.getValue();
    }
}
