package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;

/**
 * Sizes and times the proofs of Quillmarket's product pages, one page at a time, on a running cluster without TLS. Its
 * arguments are the cluster's folder, Quillmarket's jar and the number of products.
 */
final class ProofBenchmark {
    private static final int WARM_PAGES = 1500;
    private static final int PAGES = 500;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<String, List<Double>> samples = new LinkedHashMap<>();
    private final URI page;
    private final String adminKey;
    private final Verifier verifier;

    private ProofBenchmark(Path clusterFile, Path jar) throws IOException {
        ClusterConfig cluster = ClusterFile.read(clusterFile);
        page = cluster.url(cluster.member(0)).resolve("/v1/read/storefront/product");
        adminKey = Files.readString(clusterFile.resolveSibling("admin.key")).strip();
        verifier = Verifier.of(clusterFile, List.of(jar));
    }

    static void main(String[] arguments) throws Exception {
        var benchmark = new ProofBenchmark(Path.of(arguments[0], ClusterFile.NAME), Path.of(arguments[1]));
        SplittableRandom random = new SplittableRandom(1);
        int products = Integer.parseInt(arguments[2]);
        for (int pages : List.of(1, WARM_PAGES, PAGES)) {
            for (int i = 0; i < pages; i++) {
                benchmark.measure(random.nextInt(products), random.nextInt(products));
            }
            benchmark.report(pages);
        }
    }

    /** Two products, so that neither page finds the other's rows in the cache. */
    private void measure(int plain, int proved) throws Exception {
        note("bytes without a proof", timed("ms without a proof", () -> fetch(plain, false)).length);
        byte[] answer = timed("ms with a proof", () -> fetch(proved, true));
        Verified verified = timed("ms to check", () -> verifier.verify(answer));
        var zipped = new ByteArrayOutputStream();
        try (var zip = new GZIPOutputStream(zipped)) {
            zip.write(answer);
        }
        note("bytes with a proof", answer.length);
        note("bytes with a proof, gzipped", zipped.size());
        note("groups", verified.heights().size());
        note("sub-reads", (double) verified.subReads());
    }

    private byte[] fetch(int product, boolean proof) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(page)
                .header("Authorization", "Bearer " + adminKey)
                .header("Stillframe-Proof", Boolean.toString(proof))
                .header("Stillframe-Deadline-Ms", "5000")
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"user\": 7, \"session\": 1, \"product\": " + product + "}"))
                .build();
        HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() != 200) {
            throw new IOException(new String(response.body(), UTF_8));
        }
        return response.body();
    }

    private <T> T timed(String name, Callable<T> work) throws Exception {
        long start = System.nanoTime();
        T result = work.call();
        note(name, (System.nanoTime() - start) / 1e6);
        return result;
    }

    private void note(String name, double value) {
        samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
    }

    private void report(int pages) {
        System.out.println(pages + " pages: median, 99th percentile");
        samples.forEach((name, values) -> {
            Collections.sort(values);
            System.out.printf("  %-28s %10.2f %10.2f%n", name, values.get(pages / 2), values.get(pages * 99 / 100));
        });
        samples.clear();
    }
}
