package dev.stillframe.server.lane;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Real threads and sockets around an engine whose reads can hang. The test's thread plays the replica's. */
class LanesTest {
    private static final int ROOM_BYTES = 3 << 20;

    private final InetSocketAddress address =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.find(1));
    private final List<String> runs = new CopyOnWriteArrayList<>();
    private final List<Thread> stuck = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private Lanes lanes;
    private volatile boolean released;

    private void start(int count, long deadlineMs) {
        var setup = new Lanes.Setup(
                new Tls.Off(),
                Limits.DEFAULTS.with(Limit.READ_DEADLINE_MS, deadlineMs),
                lane -> head -> new Route(
                        ROOM_BYTES, "a few MiB", handler(lane, head.uri().substring(1))),
                _ -> new Hanging(),
                _ -> new Hanging());
        lanes = new Lanes(count, address, new HttpBudget(100, ROOM_BYTES), setup);
    }

    private static Route.Handler handler(HttpLane lane, String method) {
        if (method.equals("update")) {
            return (body, done) -> lane.parse(
                    Request.update("service", method, body, null),
                    parsed -> done.accept(Reply.json("parsed: " + parsed)));
        }
        return (body, done) -> lane.read(
                Request.read("service", method, body, null),
                System.nanoTime(),
                response -> done.accept(Reply.of(response)));
    }

    @AfterEach
    void stop() throws IOException {
        released = true;
        for (Client client : clients) {
            client.socket.close();
        }
        lanes.drain();
        lanes.stop();
        until(lanes::haveStopped);
    }

    @Test
    void aLanesOtherClientsGoOnWhileOneReadHangs() {
        start(1, 30_000);
        var bystander = new Client();
        var slow = new Client().send("hang", "<slow>");
        until(() -> runs.contains("<slow>"));

        assertThat(bystander.send("echo", "<other>").await("<other>")).contains("200 OK");

        released = true;
        assertThat(slow.await("<slow>")).contains("200 OK");
        until(() -> lanes.gauges().get("slow_reads") == 0);
        assertThat(stuck).isEmpty();
        assertThat(runs).containsOnlyOnce("<slow>");
    }

    @Test
    void aReadThatWasWaitingOnTheStuckThreadStartsAgain() {
        start(1, 30_000);
        var waiting = new Client().send("wait-once", "<waiting>");
        until(() -> runs.contains("<waiting>"));

        new Client().send("hang", "<slow>");

        assertThat(waiting.await("<waiting>")).contains("200 OK");
    }

    @Test
    void aCallThatHangsIsRefusedForGoodAndCostsOneThreadHoweverOftenItComes() {
        start(1, 200);
        var callers = Stream.generate(() -> new Client().send("hang", "<same>"))
                .limit(5)
                .toList();

        callers.forEach(caller -> caller.await("over_budget"));
        until(() -> !stuck.isEmpty());
        new Client().send("hang", "<same>").await("over_budget");

        assertThat(runs).containsOnlyOnce("<same>");
        assertThat(stuck).hasSize(1);
        released = true;
        until(() -> !stuck.getFirst().isAlive());
    }

    @Test
    void oneMethodCannotTakeEveryThread() {
        start(1, 200);
        for (int i = 0; i < 2 * SlowReads.MOST_OF_ONE_METHOD; i++) {
            new Client().send("hang", "<" + i + ">").await("over_budget");
        }

        assertThat(runs).hasSize(SlowReads.MOST_OF_ONE_METHOD);
        new Client().send("echo", "<other>").await("<other>");
    }

    @Test
    void anUpdateWhoseArgumentHangsGoesOnUnparsed() {
        start(1, 200);

        new Client().send("update", "").await("parsed: null");
        new Client().send("update", "").await("parsed: null");

        assertThat(runs).containsExactly("update");
    }

    @Test
    void newCodeGetsAnotherChance() {
        start(1, 200);
        new Client().send("hang", "<same>").await("over_budget");

        lanes.codeChanged();
        new Client().send("hang", "<same>");

        until(() -> runs.size() == 2);
    }

    @Test
    void connectionsAreSpreadEvenly() {
        start(3, 1_000);
        List<String> threads = Stream.generate(
                        () -> new Client().send("thread", "").await(">"))
                .limit(6)
                .map(reply -> reply.substring(reply.indexOf('<')))
                .toList();

        assertThat(threads)
                .containsExactlyInAnyOrder("<lane-0>", "<lane-0>", "<lane-1>", "<lane-1>", "<lane-2>", "<lane-2>");
    }

    @Test
    void lanesShareOneBudgetAndTheLargestHolderPays() {
        start(2, 1_000);
        var large = new Client().write("POST /echo HTTP/1.1\r\nContent-Length: " + ROOM_BYTES + "\r\n\r\n");
        large.write("x".repeat(2_000_000));
        until(() -> lanes.gauges().get("http_buffered_bytes") >= 2_000_000);

        var small = new Client().send("thread", "x".repeat(1_500_000));

        large.await("overloaded");
        assertThat(small.await("<lane-1>")).contains("200 OK");
    }

    private void until(BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                fail("gave up waiting");
            }
            lanes.watch(System.nanoTime(), stuck::add);
            LockSupport.parkNanos(2_000_000);
        }
    }

    private final class Hanging implements Engine {
        private final Queue<Runnable> queued = new ArrayDeque<>();
        private volatile Request running;

        @Override
        public void submit(Request request, long waitedMicros, Consumer<Response> done) {
            queued.add(() -> run(request, done));
        }

        private void run(Request request, Consumer<Response> done) {
            String argument = new String(request.argument(), UTF_8);
            boolean first = !runs.contains(argument);
            runs.add(argument);
            running = request;
            if (request.method().equals("hang")) {
                hang();
            }
            running = null;
            String thread = "<" + Thread.currentThread().getName() + ">";
            if (!(request.method().equals("wait-once") && first)) {
                done.accept(new Answer((request.method().equals("thread") ? thread : argument).getBytes(UTF_8)));
            }
        }

        @Override
        public long turn() {
            for (Runnable read = queued.poll(); read != null; read = queued.poll()) {
                read.run();
            }
            return 1_000;
        }

        @Override
        public Parsed parse(Request update) {
            runs.add(update.method());
            hang();
            return new Parsed("service", 0, 0, update.argument(), 0, 0);
        }

        private void hang() {
            while (!released) {
                Thread.onSpinWait();
            }
        }

        @Override
        public int count() {
            return queued.size();
        }

        @Override
        public Request running() {
            return running;
        }

        @Override
        public void retire() {}

        @Override
        public void close() {}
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
