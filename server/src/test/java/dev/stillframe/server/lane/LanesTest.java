package dev.stillframe.server.lane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.updates.submit.Parsed;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.net.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Real threads and sockets around a replica with no application, whose parser of updates hangs. The test's thread plays the replica's. */
class LanesTest {
    private static final int ROOM_BYTES = 3 << 20;

    private final InetSocketAddress address =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.find(1));
    private final List<String> runs = new CopyOnWriteArrayList<>();
    private final List<Thread> stuck = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final Queue<Runnable> jobs = new ArrayDeque<>();
    private final List<HttpLane> made = new ArrayList<>();
    private Replica replica;
    private Lanes lanes;
    private volatile boolean released;

    private void start(int count) throws IOException {
        var limits = Limits.DEFAULTS.with(Limit.UPDATE_DEADLINE_MS, 200);
        replica = Replica.start(
                new Settings(new Topology(1, 1), 0, limits, new byte[32], new byte[32], 256 << 20), new LoneHost());
        var setup = new Lanes.Setup(
                URI.create("http://127.0.0.1"),
                new Tls.Off(),
                replica,
                () -> {},
                lane -> {
                    made.add(lane);
                    return head -> new Route(
                            ROOM_BYTES, "a few MiB", handler(lane, head.uri().substring(1)));
                },
                this::hang,
                stuck::add);
        lanes = new Lanes(count, address, new HttpBudget(100, ROOM_BYTES), setup);
        lanes.listen().join();
    }

    private static Route.Handler handler(HttpLane lane, String method) {
        return (body, done) -> {
            switch (method) {
                case "update" ->
                    lane.parse(
                            Request.update("service", method, body, null),
                            parsed -> done.accept(Reply.json("parsed: " + parsed)));
                case "thread" ->
                    done.accept(Reply.json("<" + Thread.currentThread().getName() + ">"));
                default ->
                    lane.read(Request.read("service", method, body, null), response -> done.accept(Reply.of(response)));
            }
        };
    }

    private Parsed hang(Request update) {
        runs.add(update.method());
        while (!released) {
            Thread.onSpinWait();
        }
        return null;
    }

    @AfterEach
    void stop() throws IOException {
        released = true;
        for (Client client : clients) {
            client.socket.close();
        }
        lanes.drain(System.nanoTime());
        lanes.stop();
        until(() -> !lanes.haveClients());
    }

    @Test
    void aLaneWithNoClientsStillTakesWorkWhileItsNodeStops() throws IOException {
        start(2);
        new Client().write("POST /thread HTTP/1.1\r\nContent-Length: 2\r\n\r\n1");
        until(() -> lanes.gauges().get(Gauge.HTTP_BUFFERED_BYTES) > 0);
        lanes.drain(System.nanoTime());
        lanes.stop();

        // A lane looks whether it may stop at the end of each turn, so the last of these comes after such a look.
        for (int round = 0; round < 20; round++) {
            var done = CompletableFuture.runAsync(() -> {}, made.get(1));
            until(done::isDone);
        }
    }

    @Test
    void aLanesOtherClientsGoOnWhileItsThreadHangs() throws IOException {
        start(1);
        var bystander = new Client();
        new Client().send("update", "");
        until(() -> !runs.isEmpty());

        bystander.send("thread", "").await("<lane-0>");
        bystander.send("read", "{}").await("error");

        until(() -> !stuck.isEmpty());
        assertThat(replica.status().gauges()).containsEntry("slow_reads", 1L);
        released = true;
        until(() -> !stuck.getFirst().isAlive() && replica.status().gauges().get("slow_reads") == 0);
        assertThat(stuck).hasSize(1);
    }

    @Test
    void anUpdateWhoseArgumentHangsGoesOnUnparsed() throws IOException {
        start(1);

        new Client().send("update", "").await("parsed: null");
        new Client().send("update", "").await("parsed: null");

        assertThat(runs).containsExactly("update");
    }

    @Test
    void connectionsAreSpreadEvenly() throws IOException {
        start(3);
        List<String> threads = Stream.generate(
                        () -> new Client().send("thread", "").await(">"))
                .limit(6)
                .map(reply -> reply.substring(reply.indexOf('<')))
                .toList();

        assertThat(threads)
                .containsExactlyInAnyOrder("<lane-0>", "<lane-0>", "<lane-1>", "<lane-1>", "<lane-2>", "<lane-2>");
    }

    @Test
    void aLightLoadIsGatheredOnOneLane() throws IOException {
        start(3);
        List<Client> three = Stream.generate(Client::new).limit(3).toList();

        until(() -> three.stream().allMatch(client -> {
            client.received.setLength(0);
            return client.send("thread", "").await(">").endsWith("<lane-0>");
        }));

        assertThat(lanes.gauges()).containsEntry(Gauge.HTTP_CONNECTIONS, 3L);
    }

    @Test
    void lanesShareOneBudgetAndTheLargestHolderPays() throws IOException {
        start(2);
        var large = new Client().write("POST /echo HTTP/1.1\r\nContent-Length: " + ROOM_BYTES + "\r\n\r\n");
        large.write("x".repeat(2_000_000));
        until(() -> lanes.gauges().get(Gauge.HTTP_BUFFERED_BYTES) >= 2_000_000);

        // Its last byte is held back. A call that ended at once would free its room, and then nobody need pay.
        var small = new Client().write("POST /thread HTTP/1.1\r\nContent-Length: 1500000\r\n\r\n");
        small.write("x".repeat(1_499_999));

        large.await("overloaded");
        assertThat(small.write("x").await("<lane-1>")).contains("200 OK");
    }

    private void until(BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                fail("gave up waiting");
            }
            for (Runnable job = jobs.poll(); job != null; job = jobs.poll()) {
                job.run();
            }
            replica.turn();
            LockSupport.parkNanos(2_000_000);
        }
    }

    private final class LoneHost implements Host, Worker {
        private final Disk disk = new MemoryDisk();
        private final RandomGenerator random = new SplittableRandom(1);
        private final long startNanos = System.nanoTime();

        @Override
        public long monotonicMicros() {
            return 1 + (System.nanoTime() - startNanos) / 1000;
        }

        @Override
        public long wallMicros() {
            return 1_700_000_000_000_000L + monotonicMicros();
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public void send(int node, byte[] batch, int length) {}

        @Override
        public Disk disk() {
            return disk;
        }

        @Override
        public Worker logWorker() {
            return this;
        }

        @Override
        public Worker bulkWorker() {
            return this;
        }

        @Override
        public <T> void submit(Job<T> job, Consumer<T> done) {
            jobs.add(() -> {
                try {
                    done.accept(job.run());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    private final class Client {
        final Socket socket = new Socket();
        private final StringBuilder received = new StringBuilder();

        Client() {
            clients.add(this);
            try {
                socket.connect(address);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        Client send(String method, String body) {
            return write("POST /" + method + " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
        }

        Client write(String text) {
            try {
                socket.getOutputStream().write(text.getBytes(UTF_8));
                return this;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        String await(String text) {
            until(() -> received.append(arrived()).indexOf(text) >= 0);
            return received.toString();
        }

        private String arrived() {
            try {
                var in = socket.getInputStream();
                return new String(in.readNBytes(in.available()), UTF_8);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
