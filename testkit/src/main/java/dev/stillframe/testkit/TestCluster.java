package dev.stillframe.testkit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.api.Caller;
import dev.stillframe.api.Caller.User;
import dev.stillframe.api.Row;
import dev.stillframe.core.across.backfill.BackfillDriver;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.ReaderChoice;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackfills;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A simulated cluster with an application deployed, and a client that holds its admin key. Time passes only inside
 * calls that wait, and equal seeds give equal runs. It is for one thread, and holds nothing that needs closing.
 */
public final class TestCluster extends TestClient {
    static final int GROUPS = 3;
    static final int REPLICAS = 3;

    private static final long HEAP_BYTES = 256 << 20;

    private static final Duration BACKFILL_PATIENCE = Duration.ofSeconds(30);

    /** Long enough for most messages that are under way, which a broken cluster would never deliver. */
    private static final Duration LAST_WAIT = Duration.ofSeconds(1);

    private static final Duration LONGEST_ADVANCE = Duration.ofDays(36_525);

    static {
        // A project with no logging library would be warned of that by every run, though the kit prints what matters.
        System.getProperties().putIfAbsent("slf4j.internal.verbosity", "ERROR");
    }

    private final SimulatedCluster cluster;
    private final Transcript transcript = new Transcript();
    private final List<TestGroup> groups;
    private final Map<String, StandIn> standIns = new HashMap<>();

    private TestCluster(SimulatedCluster cluster, long seed) {
        super(new Simulation(cluster, seed), new Session(Request.ANONYMOUS, true), null);
        this.cluster = cluster;
        this.groups = IntStream.range(0, cluster.topology().groupBound())
                .mapToObj(group -> new TestGroup(cluster, group))
                .toList();
        cluster.logServicesTo(transcript);
        cluster.answerOutsideCallsWith(request ->
                Objects.requireNonNull(standIns.get(request.endpoint().name())).answer(StandIn.Call.of(request)).reply);
    }

    /** For the class marked {@code @Application}, with the other classes of its module. */
    public static Builder builder(Class<?> application) {
        return new Builder(ApplicationJar.ofModule(application));
    }

    /** For a built jar, such as the last release, or one that bundles libraries. */
    public static Builder builder(Path jar) {
        return new Builder(contentsOf(jar));
    }

    /** Another client, with no token yet and no admin key. Services see {@code key} as their caller. */
    public TestClient client(String key) {
        return new TestClient(simulation, new Session(key, false), null);
    }

    /** Another client, which calls as this end user, and so reaches only the methods that are for users. */
    public TestClient user(User user) {
        return client(Caller.of(user).key());
    }

    /** The same for a user with no claims, of a key named {@code users}. */
    public TestClient user(String subject) {
        return user(new User("users", subject, Map.of()));
    }

    /**
     * Deploys or upgrades. Throws {@link CallFailed} with the reasons if that is refused.
     *
     * @param erased the fields that this version lacks and whose data is to be deleted, such as {@code "User.credit"}
     * @return the changes that could fail a client of the version before
     */
    public List<String> deploy(Class<?> application, String... erased) {
        return deploy(ApplicationJar.ofModule(application), Consent.toErase(erased));
    }

    public List<String> deploy(Path jar, String... erased) {
        return deploy(contentsOf(jar), Consent.toErase(erased));
    }

    /**
     * The same for a version under which stored rows expire sooner, as {@code stillframe deploy --expire} does.
     *
     * @param expiring the tables of those rows, such as {@code "audit.events"}
     */
    public List<String> deploy(Class<?> application, List<String> expiring, String... erased) {
        return deploy(ApplicationJar.ofModule(application), new Consent(List.of(erased), expiring));
    }

    public List<String> deploy(Path jar, List<String> expiring, String... erased) {
        return deploy(contentsOf(jar), new Consent(List.of(erased), expiring));
    }

    /**
     * Runs a method marked {@code @Backfill} to its end, as {@code stillframe backfill} does, and returns how many rows it has visited.
     * Each client's next read sees its writes.
     *
     * @throws CallFailed if it has stopped at a row, from which another call goes on
     */
    public <K, V> long backfill(Reference.ToAction<Row<K, V>> method) {
        Method named = Stub.serviceMethodOf(method);
        var driver = new BackfillDriver(
                new SimulatedBackfills(cluster, (request, done) -> simulation.send(request, null, done)),
                Stub.serviceOf(named),
                ServiceMethod.nameOf(named),
                new BackfillDriver.Options(false, Long.MAX_VALUE, TimeUnit.MICROSECONDS.convert(BACKFILL_PATIENCE)));
        driver.start();
        while (!driver.isOver()) {
            cluster.timeline().runUntil(driver::isOver, TimeUnit.MICROSECONDS.convert(BACKFILL_PATIENCE));
        }
        simulation.settled();
        Failure failure = driver.failure();
        if (failure != null) {
            throw new CallFailed(failure);
        }
        return driver.visited();
    }

    /**
     * Waits until every message and callback has been handled, and every timer and try of an outside call that is due by now, and until every index is whole. Each client's next read sees their effects.
     *
     * @throws CallFailed if a message with no callback has failed, other than by being rejected
     */
    public void settle() {
        cluster.await("every index to be filled", () -> isZeroOnEveryLeader("filling_indexes"));
        long nowMicros = cluster.machine(0).clocks().trueWallMicros();
        cluster.await("every message to be handled", () -> isQuiet() && hasNoTimerDueBy(nowMicros));
        simulation.settled();
        transcript.requireNoBug();
    }

    /** Names an endpoint with the default limits, and has a function play it from now on. */
    public void endpoint(String name, StandIn standIn) {
        standIn(Endpoint.at(name, "https://stand-in.invalid"), standIn);
    }

    /** The same for one that takes customers' URLs, as {@code cx.webhook} needs. The stand-in gets every URL, public or not. */
    public void customersEndpoint(String name, StandIn standIn) {
        standIn(
                new Endpoint(
                        name,
                        "",
                        "",
                        "",
                        "signing",
                        Endpoint.DEFAULT_TIMEOUT_MS,
                        Endpoint.DEFAULT_REPLY_BYTES,
                        Endpoint.DEFAULT_CONCURRENCY,
                        Endpoint.DEFAULT_GIVE_UP_MS),
                standIn);
    }

    private void standIn(Endpoint endpoint, StandIn standIn) {
        endpoint.requireValid();
        standIns.put(endpoint.name(), standIn);
        cluster.setEndpoint(endpoint);
    }

    /** Lets simulated time pass. Timers run and rows expire when they are due, and the idle time between them is skipped. */
    public void advance(Duration time) {
        if (time.isNegative() || time.compareTo(LONGEST_ADVANCE) > 0) {
            throw new IllegalArgumentException("time advances by 0 to 100 years, and not by " + time);
        }
        new IdleTime(cluster).advance(TimeUnit.MICROSECONDS.convert(time));
    }

    /** Ends every fault, starts what has crashed, and waits until every node is ready. */
    public void heal() {
        cluster.network().heal();
        for (Machine machine : cluster.machines()) {
            machine.resume();
            machine.start();
        }
        cluster.awaitReady();
    }

    public List<TestGroup> groups() {
        return groups;
    }

    /** Readers of both kinds. */
    public List<TestNode> readers() {
        return cluster.topology().readers().stream()
                .map(node -> new TestNode(cluster, cluster.machine(node)))
                .toList();
    }

    /** The group of a service, or of a shard such as {@code cart-2}. */
    public TestGroup groupOf(String service) {
        Map<String, Integer> placed = cluster.machines().stream()
                .filter(Machine::isUp)
                .map(machine -> machine.replica().status().services())
                .filter(services -> !services.isEmpty())
                .findFirst()
                .orElse(Map.of());
        Integer group = placed.get(service);
        if (group == null) {
            throw new IllegalArgumentException(service + " is not one of " + placed.keySet());
        }
        return groups.get(group);
    }

    /** The last 10,000 lines that services have logged, such as {@code cart-2.add: a pear}. They are printed too. */
    public List<String> log() {
        return transcript.lines();
    }

    void finish() {
        cluster.timeline().runUntil(this::isQuiet, TimeUnit.MICROSECONDS.convert(LAST_WAIT));
        transcript.requireNoBug();
    }

    private boolean isQuiet() {
        return isZeroOnEveryLeader("busy_channels")
                && (standIns.isEmpty() || isZeroOnEveryLeader("outside_tries_under_way"));
    }

    private boolean isZeroOnEveryLeader(String gauge) {
        return IntStream.range(0, groups.size())
                .allMatch(group -> cluster.leader(group)
                        .map(leader -> leader.replica().status().gauges().get(gauge))
                        .filter(value -> value == 0)
                        .isPresent());
    }

    /** One that a handler has since set for its own {@code cx.now()} counts too. */
    private boolean hasNoTimerDueBy(long micros) {
        return IntStream.range(0, groups.size())
                .mapToObj(group -> cluster.leader(group).orElseThrow().replica())
                .allMatch(leader ->
                        DiskWaits.allowed(leader::firstTimerMicros) > Math.max(micros, leader.certifiedTimeMicros()));
    }

    private boolean isDeployedEverywhere() {
        return cluster.machines().stream()
                .map(machine -> machine.replica().status())
                .allMatch(status -> status.ready() && !status.services().isEmpty());
    }

    private List<String> deploy(byte[] jar, Consent consent) {
        Response response = cluster.tryDeploy(groups.getFirst().leader().number(), jar, 1, consent);
        if (response instanceof Failure failure) {
            throw new CallFailed(failure);
        }
        simulation.settled();
        try {
            return new ObjectMapper()
                    .readTree(((Answer) response).json())
                    .at("/result/breaks")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] contentsOf(Path jar) {
        try {
            return Files.readAllBytes(jar);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** By default, three groups of three with no readers, and the cluster file's default limits. */
    public static final class Builder {
        private final byte[] jar;
        private Topology topology = new Topology(GROUPS, REPLICAS);
        private Limits limits = Limits.DEFAULTS;
        private long seed;
        private int readers;
        private int readersApart;

        private Builder(byte[] jar) {
            this.jar = jar;
        }

        public Builder groups(int count) {
            topology = new Topology(positive(count), topology.replicas());
            return this;
        }

        public Builder replicas(int count) {
            topology = new Topology(topology.groupBound(), positive(count));
            return this;
        }

        /** Makes readers of so many followers, as a real cluster does. Other nodes then pass most reads to them. */
        public Builder readers(int count) {
            readers = count;
            return this;
        }

        /** Adds readers with no vote. */
        public Builder readersApart(int count) {
            readersApart = count;
            return this;
        }

        /** Sets a limit by its key in the cluster file, such as {@code call_depth}. */
        public Builder limit(String key, long value) {
            Limit limit = Arrays.stream(Limit.values())
                    .filter(known -> known.key().equals(key))
                    .findAny()
                    .orElseThrow(() -> new IllegalArgumentException("no limit is named " + key));
            limits = limits.with(limit, value);
            return this;
        }

        /** Decides every delay, and which node each call goes to. */
        public Builder seed(long seed) {
            this.seed = seed;
            return this;
        }

        /** Throws {@link CallFailed} with the reasons if the application is refused. */
        public TestCluster start() {
            if (readers < 0 || readersApart < 0) {
                throw new IllegalArgumentException("the number of readers cannot be negative");
            }
            Topology voters = ReaderChoice.addFollowers(topology, readers, node -> node);
            Topology whole = voters.withReadersApart(
                    readersApart + readers - voters.readers().size());
            var started = new TestCluster(new SimulatedCluster(whole, limits, HEAP_BYTES, seed), seed);
            started.heal();
            started.deploy(jar, Consent.NONE);
            started.cluster.await("every node to have the application", started::isDeployedEverywhere);
            return started;
        }

        private static int positive(int count) {
            if (count < 1) {
                throw new IllegalArgumentException("a cluster needs at least one group of one replica");
            }
            return count;
        }
    }
}
