package dev.stillframe.cli;

import dev.stillframe.bench.report.Report;
import dev.stillframe.bench.run.Demo;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Installation;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.server.site.SiteServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Starts a small cluster, fills Quillmarket, loads and checks pages, and keeps serving.")
final class DemoCommand implements Callable<Integer> {
    private static final int GROUPS = 3;
    private static final int REPLICAS = 3;
    private static final int NODE_PORTS = 2 * (GROUPS * REPLICAS + 1); // With one reader.
    private static final int PORTS = NODE_PORTS + 1; // The last is the shop's.
    private static final int USUAL_PORT = 7000;
    private static final String PAGE = "/v1/read/storefront/product";
    private static final String VISIT = "{\"product\": 42}";

    /** Ten optimising compilers at once would take a small machine's cores from the nodes themselves. */
    private static final LocalCluster.Options NODES =
            new LocalCluster.Options(256, false, List.of("-XX:TieredStopAtLevel=1"));

    @Option(names = "--once", description = "Stop after the check, and exit 0 if every page was right.")
    boolean once;

    @Option(names = "--still", description = "Let no other shoppers and sellers change the stock and the prices.")
    boolean still;

    @Option(names = "--port", paramLabel = "P", description = "The first of 21 ports. Default: 7000, if they are free.")
    @Nullable
    Integer port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        int firstPort = firstPort();
        ClusterFolder folder = ClusterPlan.loopback(GROUPS, REPLICAS, firstPort)
                .withReaderHosts(List.of("127.0.0.1"))
                .create(Files.createTempDirectory("stillframe-demo-"));
        try (LocalCluster cluster = Foreground.start(folder, NODES, folder::delete)) {
            var demo = new Demo(folder, cluster.admin(), new PrintWriter(System.err, true, System.err.charset()));
            demo.fill();
            loadFirstPage(cluster);
            System.out.printf(
                    "Served the first page %.1f s after the start.%n", (System.nanoTime() - startNanos) / 1e9);
            Report report = demo.play();
            cluster.requireNoUnplannedExit();
            System.out.printf(
                    "Checked %d pages while updates committed: %d wrong. Latency: median %.1f ms, p99 %.1f ms.%n",
                    report.all().pagesChecked(),
                    report.wrong(),
                    report.all().p50Ms(),
                    report.all().p99Ms());
            if (report.wrong() > 0 || report.all().pagesChecked() == 0) {
                throw new ClusterException("the demo failed: " + String.join("; ", report.broken()));
            }
            if (once) {
                System.out.println("Run it without --once to keep the cluster, and try it yourself.");
                return 0;
            }
            Path jar = Installation.current().application("quillmarket");
            try (var shop = SiteServer.start(jar, folder.config(), firstPort + NODE_PORTS)) {
                if (!still) {
                    DemoTraders.start(folder.config());
                }
                printSuggestions(cluster, shop.url());
                Foreground.watch(cluster);
            }
            return 0;
        }
    }

    private int firstPort() {
        if (port != null) {
            return port;
        }
        return FreePorts.areFree(USUAL_PORT, PORTS) ? USUAL_PORT : FreePorts.find(PORTS);
    }

    private static void loadFirstPage(LocalCluster cluster) {
        var request = cluster.admin()
                .request(0, PAGE)
                .header("Stillframe-Deadline-Ms", "5000") // Every node is still cold.
                .POST(BodyPublishers.ofString(VISIT));
        var response = cluster.admin().send(0, request, Duration.ofSeconds(10));
        if (response.statusCode() != 200) {
            throw new ClusterException("the first page failed: " + new String(response.body(), StandardCharsets.UTF_8));
        }
    }

    private static void printSuggestions(LocalCluster cluster, URI shop) {
        ClusterFolder folder = cluster.folder();
        URI node = folder.config().url(folder.config().member(0));
        System.out.printf(
                """

                Quillmarket is running on %d groups of %d, and a reader. In a browser, open:

                  the shop      %s
                  the console   %s/console/

                In another terminal, try:

                  curl -d '%s' %s
                  export STILLFRAME_CLUSTER=%s
                  export PATH="%s:$PATH"
                  stillframe status
                  stillframe call update pricing price '{"product": 42, "cents": 999}'
                  stillframe call read storefront product '%5$s'
                  kill -9 %d   # g1-r1. Pages keep coming.
                  kill -9 %d   # reader-0. An open page stays live.

                Ctrl-C stops the cluster and deletes its folder.
                """,
                GROUPS,
                REPLICAS,
                shop,
                node,
                VISIT,
                node + PAGE,
                folder.path(),
                Installation.current().home().resolve("bin"),
                cluster.pid(folder.config().member("g1-r1").node()),
                cluster.pid(folder.config().member("reader-0").node()));
    }
}
