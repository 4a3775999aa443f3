package dev.stillframe.server;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.KeyText;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.Preparation;
import dev.stillframe.cluster.RevocationsFile;
import dev.stillframe.cluster.UnknownVersionException;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.keys.HeldKeys;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.server.conversion.Conversion;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.http.HttpListener;
import dev.stillframe.server.http.HttpServer;
import dev.stillframe.server.link.Inbox;
import dev.stillframe.server.link.Links;
import dev.stillframe.server.link.Membership;
import dev.stillframe.server.net.Transport;
import dev.stillframe.server.routes.Access;
import dev.stillframe.server.routes.WaitingRoutes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life of a process whose disk is of an earlier cluster version. It prepares, waits to learn that {@code stillframe upgrade}
 * has decided, goes on, and restarts as a node.
 *
 * <p>It learns that from the command, from its cluster file, or by reaching a peer. No waiting node listens for links, and none of
 * an earlier release accepts them. So any peer that it can link to has gone on.
 */
final class UpgradePause implements Inbox {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradePause.class);
    private static final long POLL_NANOS = 50_000_000;
    private static final long DIAL_NANOS = 200_000_000;
    private static final long SWEEP_NANOS = 1_000_000_000;
    private static final long HTTP_BYTES = 4 << 20;

    private final Transport transport = new Transport();
    private final Conversion conversion;
    private final RosterFile rosterFile;
    private final ClusterConfig config;
    private final Settings settings;
    private final WaitingRoutes routes;
    private final HttpServer http;
    private final Links links;
    private final List<Integer> peers;
    private long sweptNanos = System.nanoTime();
    private long dialledNanos = sweptNanos;
    private long readNanos = sweptNanos;
    private int nextPeer;

    UpgradePause(Conversion conversion, RosterFile rosterFile, NodeKeys keys, NodeOptions options) throws IOException {
        NodeFolder folder = conversion.folder();
        this.config = rosterFile.peek();
        Topology topology = config.topology();
        int self = folder.member().node();
        long heapBytes = Runtime.getRuntime().maxMemory();
        this.conversion = conversion;
        this.rosterFile = rosterFile;
        this.settings = NodeSettings.of(folder, config, options);
        this.peers = topology.nodeNumbers().stream()
                .filter(node -> node != self)
                .sorted(Comparator.comparing(node -> !topology.areSiblings(node, self)))
                .toList();
        var membership = new Membership(config, heard -> {
            rosterFile.requireMember(heard);
            return true;
        });
        HeldKeys held = RevocationsFile.read(folder).read(config.keyFile(), false);
        membership.learnKeys(held.keyring());
        var access = new Access(
                config,
                Identity.fingerprintOf(folder),
                _ -> {},
                () -> options.trustOwnKeys() || membership.isVouchedFor(),
                keys::secrets);
        access.replaceKeys(
                KeyText.keysOf(held.accepted(config.keyFile()), config.clientKeys()),
                config.needsKeys() || held.keyring().revocations().keysRequired());
        this.links = new Links(
                membership, self, keys::secrets, heapBytes, transport, keys.tls(), Thread::startVirtualThread, this);
        this.routes = new WaitingRoutes(
                access, config, folder.member(), keys.secrets().founding());
        var budget =
                new HttpBudget(HttpBudget.connectionsWithin(heapBytes, Machine.descriptorsForClients()), HTTP_BYTES);
        this.http = new HttpServer(transport, keys.tls(), budget, routes);
        InetSocketAddress address =
                NodeLoop.address(folder.member(), folder.member().httpPort());
        Opening.requireFree(address);
        new HttpListener(address, List.of(http), () -> 1, budget).listen();
    }

    /** Never returns. It throws if this release cannot take the data, which is then as it was. */
    void run() throws IOException {
        LOG.info("this disk is not of cluster version {}: preparing for the upgrade", Version.OLDEST);
        routes.prepared(prepare());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> Halt.with(0), "stop"));
        if (!conversion.isDecided()) {
            LOG.info("{}", Preparation.WAITING);
            serveUntil(() -> routes.wasToldToGoOn() || reachesAPeer() || hasTheNewFile());
        }
        try {
            conversion.vouch();
            rosterFile.load();
        } catch (IOException | ClusterException e) {
            Halt.because(e);
        }
        LOG.info("going on under cluster version {}. No earlier release can run on this disk", Version.OLDEST);
        Restart.now();
    }

    private Map<String, Preparation> prepare() throws IOException {
        boolean carriesOver = !rosterFile.isOutgrown();
        var prepared = new CompletableFuture<Map<String, Preparation>>();
        Thread.ofPlatform()
                .name("prepare")
                .daemon()
                .stackSize(NodeLoop.STACK_BYTES)
                .start(() -> {
                    try {
                        prepared.complete(conversion.prepare(config, settings, carriesOver));
                    } catch (IOException | MalformedException | ClusterException e) {
                        prepared.completeExceptionally(e);
                    }
                });
        serveUntil(prepared::isDone);
        try {
            return prepared.join();
        } catch (CompletionException e) {
            throw ClusterException.of("its old files are unchanged, and cannot be converted", e);
        }
    }

    private void serveUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            transport.loop().run(POLL_NANOS);
            http.flush();
            if (System.nanoTime() - sweptNanos >= SWEEP_NANOS) {
                sweptNanos = System.nanoTime();
                http.sweep();
                links.sweep();
            }
        }
    }

    private boolean hasTheNewFile() {
        if (System.nanoTime() - readNanos < SWEEP_NANOS) {
            return false;
        }
        readNanos = System.nanoTime();
        try {
            return conversion.isDecided();
        } catch (ClusterException _) {
            return false; // It may be half copied.
        }
    }

    /** One peer at a time, its own group's first, since hundreds of nodes may be waiting. */
    private boolean reachesAPeer() {
        if (!peers.isEmpty() && System.nanoTime() - dialledNanos >= DIAL_NANOS) {
            dialledNanos = System.nanoTime();
            links.open(peers.get(nextPeer));
            nextPeer = (nextPeer + 1) % peers.size();
        }
        return links.openCount() > 0;
    }

    @Override
    public void receive(int node, byte[] batch, int length) {
        // It takes part in nothing, and a batch may always be lost.
    }

    @Override
    public void outdated(UnknownVersionException why) {
        Halt.outdated(why);
    }

    @Override
    public void linkDown(int node) {
        // That peer is waiting too, or down. Its turn comes again.
    }
}
