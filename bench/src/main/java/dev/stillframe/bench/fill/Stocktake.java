package dev.stillframe.bench.fill;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.workload.Data;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Installation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Finds out what a cluster holds, and deploys and fills whatever is missing. */
public record Stocktake(ClusterFolder cluster, AdminClient admin, PrintWriter progress) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** What the benchmark's folder remembers of the fill. */
    record Receipt(long seed, Data data, boolean complete) {}

    /** The folder beside the cluster's file, with the receipt and the followed logs. */
    public Path folder() {
        return cluster.path().resolve("bench");
    }

    /**
     * Returns the marketplace that the cluster then holds. One that was filled from another seed is kept, so that
     * several workloads can share a fill.
     */
    public Market prepare(Workload workload, OptionalInt spread, boolean mayFill) {
        Layout layout = new Layout(cluster.config().topology().foundingGroups(), deploy(spread, mayFill));
        Receipt receipt = readReceipt();
        if (receipt != null && !receipt.data().equals(workload.data())) {
            throw new ClusterException(
                    "this cluster was filled with %s, and the workload needs %s. Use that scale, or a new cluster"
                            .formatted(receipt.data(), workload.data()));
        }
        Market market = new Market(receipt == null ? workload.seed() : receipt.seed(), workload.data(), layout);
        if (receipt == null ? isEmpty() : !receipt.complete()) {
            require(mayFill, "is not filled");
            progress.printf(
                    "filling %,d products, %,d users and %,d sellers%n",
                    market.data().products(),
                    market.data().users(),
                    market.data().sellers());
            writeReceipt(market, false);
            new Filler(admin, cluster.config(), market, progress).fill();
        } else if (market.seed() != workload.seed()) {
            progress.println("keeping the data of seed " + market.seed() + "; the workload's seed draws the requests");
        }
        spotCheck(market);
        writeReceipt(market, true);
        return market;
    }

    private int deploy(OptionalInt wanted, boolean mayDeploy) {
        int node = admin.anyReady(cluster.config().members()).node();
        long storefronts = admin.status(node)
                .json()
                .path("services")
                .propertyStream()
                .filter(service -> service.getKey().startsWith(Service.STOREFRONT.label() + "-"))
                .count();
        int spread = (int) storefronts / Service.STOREFRONT.shards(1);
        if (spread == 0) {
            require(mayDeploy, "has no Quillmarket");
            progress.println("deploying Quillmarket");
            admin.deploy(Installation.current().application("quillmarket"), wanted.orElse(1));
            return wanted.orElse(1);
        }
        if (wanted.orElse(spread) != spread) {
            throw new ClusterException("Quillmarket is deployed here with --spread " + spread);
        }
        return spread;
    }

    private static void require(boolean mayFill, String lack) {
        if (!mayFill) {
            throw new ClusterException(
                    "this cluster " + lack + ". Run bench with --fill-only before generators share a run");
        }
    }

    private boolean isEmpty() {
        return caller().read("pricing/base", "0").has("error");
    }

    /** The last product's related ids depend on both the seed and the number of products. */
    private void spotCheck(Market market) {
        int product = market.data().products() - 1;
        JsonNode body =
                caller().read("catalog/listing", "{\"product\":" + product + ",\"session\":{\"user\":0,\"number\":0}}");
        JsonNode item = body.at("/result/item");
        if (item.at("/related/0").asInt(-1) != market.related(product, 0)
                || item.path("seller").asInt(-1) != market.seller(product)) {
            throw new ClusterException("this cluster does not hold the data of seed %d at %s. Its product %d is %s"
                    .formatted(market.seed(), market.data(), product, item.isMissingNode() ? body : item));
        }
    }

    private Caller caller() {
        return new Caller(admin, cluster.config().members());
    }

    private @Nullable Receipt readReceipt() {
        try {
            return Files.exists(receiptFile()) ? JSON.readValue(receiptFile().toFile(), Receipt.class) : null;
        } catch (IOException e) {
            throw ClusterException.of("cannot read " + receiptFile(), e);
        }
    }

    private void writeReceipt(Market market, boolean complete) {
        try {
            Files.createDirectories(folder());
            JSON.writeValue(receiptFile().toFile(), new Receipt(market.seed(), market.data(), complete));
        } catch (IOException e) {
            throw ClusterException.of("cannot write " + receiptFile(), e);
        }
    }

    private Path receiptFile() {
        return folder().resolve("fill.json");
    }
}
