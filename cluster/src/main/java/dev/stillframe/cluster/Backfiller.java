package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.core.across.backfill.BackfillDriver;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.app.BackfillStep;
import dev.stillframe.core.app.BackfillStep.Progress;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs a {@link BackfillDriver} on the caller's thread, and sends its steps over HTTP. */
public final class Backfiller implements BackfillDriver.Port {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long REPORT_MICROS = 2_000_000;

    private final ClusterConfig config;
    private final AdminClient admin;
    private final Watch watch;
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private volatile int node;
    private long estimatedRows;

    public Backfiller(ClusterConfig config, AdminClient admin, Watch watch) {
        this.config = config;
        this.admin = admin;
        this.watch = watch;
    }

    /** Returns a sentence on what was done, once every row has been visited. */
    public String run(String service, String method, boolean restart, long rowsPerSecond) {
        if (rowsPerSecond < 1) {
            throw new ClusterException("the rate must be at least 1 row a second");
        }
        node = admin.anyReady(config.members()).node();
        var options =
                new BackfillDriver.Options(restart, rowsPerSecond, TimeUnit.MICROSECONDS.convert(watch.patience()));
        var driver = new BackfillDriver(this, service, method, options);
        String name = service + "." + method;
        driver.start();
        reportLater(service, name, driver);
        try {
            while (!driver.isOver()) {
                events.take().run();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException(name + " was interrupted. Run it again to go on", e);
        }
        Failure failure = driver.failure();
        if (failure != null) {
            throw new ClusterException(failure.message());
        }
        return driver.hasStepped()
                ? name + " has finished, after " + driver.visited() + " rows"
                : name + " had finished already, after " + driver.visited()
                        + " rows. To visit every row again, add --restart";
    }

    private void reportLater(String service, String name, BackfillDriver driver) {
        after(
                REPORT_MICROS / 2,
                () -> driver.table().filter(_ -> estimatedRows == 0).ifPresent(table -> estimate(service, table)));
        after(REPORT_MICROS, () -> {
            Failure trouble = driver.failure();
            watch.progress()
                    .accept(name + ": visited " + driver.visited()
                            + (estimatedRows > driver.visited() ? " of about " + estimatedRows : "")
                            + " rows, and finished "
                            + driver.finishedShards() + " of " + driver.shards() + " shards"
                            + (trouble == null ? "" : "; tries again after: " + trouble.message()));
            reportLater(service, name, driver);
        });
    }

    private void estimate(String service, String table) {
        Thread.startVirtualThread(() -> {
            Map<String, Long> rows = new HashMap<>();
            admin.survey(config.members()).stream()
                    .filter(NodeStatus::isLeader)
                    .forEach(leader -> leader.json().path("shards").forEachEntry((shard, figures) -> {
                        if (shard.equals(service) || MergedQueues.indexOf(service, shard) >= 0) {
                            rows.put(
                                    shard,
                                    figures.path("table_rows").path(table).asLong());
                        }
                    }));
            events.add(() -> estimatedRows =
                    rows.values().stream().mapToLong(Long::longValue).sum());
        });
    }

    @Override
    public long nowMicros() {
        return System.nanoTime() / 1000;
    }

    @Override
    public void after(long micros, Runnable action) {
        CompletableFuture.delayedExecutor(micros, TimeUnit.MICROSECONDS, events::add)
                .execute(action);
    }

    @Override
    public void send(
            String shard, String method, BackfillStep step, Consumer<Progress> answered, Consumer<Failure> failed) {
        Thread.startVirtualThread(() -> {
            int asked = node;
            try {
                HttpRequest.Builder request = admin.request(asked, "/v1/update/" + shard + "/" + method)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(step)));
                JsonNode reply =
                        JSON.readTree(admin.send(asked, request, TIMEOUT).body());
                if (reply.hasNonNull("result")) {
                    Progress progress = JSON.treeToValue(reply.get("result"), Progress.class);
                    events.add(() -> answered.accept(progress));
                } else {
                    Code code = Code.valueOf(reply.at("/error/code").asText().toUpperCase(Locale.ROOT));
                    fail(asked, new Failure(code, reply.at("/error/message").asText()), failed);
                }
            } catch (IOException | RuntimeException e) {
                fail(asked, new Failure(Code.OUTCOME_UNKNOWN, ClusterException.reason(e)), failed);
            }
        });
    }

    /** The node itself may be down or cut off, so later steps go to the next one. */
    private void fail(int asked, Failure failure, Consumer<Failure> failed) {
        if (failure.code().isPassing() || failure.code() == Code.OUTCOME_UNKNOWN) {
            List<Member> members = config.members();
            node = members.get((members.indexOf(config.member(asked)) + 1) % members.size())
                    .node();
        }
        events.add(() -> failed.accept(failure));
    }
}
