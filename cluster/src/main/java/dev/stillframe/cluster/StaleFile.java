package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.keys.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;

/**
 * Lets a command begin with what the nodes know, since the cluster may have changed with no operator. If it cannot find that out, the
 * command goes on with its file, and its own checks say what is wrong.
 */
public final class StaleFile {
    /** How long it waits for the other nodes once one has answered, so that a silent node does not hold up every command. */
    private static final Duration STRAGGLERS = Duration.ofMillis(300);

    private StaleFile() {}

    /** The folder as the nodes know it. Its file is not changed. */
    public static ClusterFolder view(ClusterFolder folder) {
        return current(folder, false);
    }

    /** The same, and its file is brought up to date if this user may write it. It refuses a cluster of a later release. */
    public static ClusterFolder mend(ClusterFolder folder) {
        return current(folder, true);
    }

    /** For a stopped cluster whose nodes are in this folder: it takes a later epoch from their disks, as after a repair. */
    public static ClusterFolder mendFromDisks(ClusterFolder folder) {
        ClusterConfig file = folder.config();
        if (folder.recordedVersion() < Version.OLDEST) {
            return folder;
        }
        var later = new ArrayList<Roster>();
        for (Member node : file.processes()) {
            try {
                Path stored = folder.node(node.node()).data().resolve(Roster.FILE);
                later.add(Roster.parse(Files.readAllBytes(stored), file));
            } catch (IOException | ClusterException _) {
                // It has never run, or will say what is wrong when it starts.
            }
        }
        later.removeIf(roster -> roster.topology().epoch() <= file.topology().epoch());
        return later.isEmpty() ? folder : Refresh.write(folder, new Refresh(later)::appliedTo);
    }

    /** For a file whose nodes have all left: it takes the nodes from the one at this {@code HOST:PORT}. */
    public static ClusterFolder findThrough(ClusterFolder folder, String address) {
        int colon = address.lastIndexOf(':');
        String port = address.substring(colon + 1);
        if (colon < 0 || !port.matches("[1-9][0-9]{0,4}") || Integer.parseInt(port) > ClusterFile.MAX_PORT) {
            throw new ClusterException("'" + address + "' is not a node's host and HTTP port, such as db1:7000");
        }
        String host = Address.parse(address.substring(0, colon)).host();
        if (!folder.config().tls() && !Member.isLoopback(host)) {
            throw new ClusterException("this cluster has no TLS, so its nodes are on loopback, and not on " + host);
        }
        Member any = folder.requireUpgraded().config().processes().getFirst();
        var there = new Member(
                any.node(),
                any.id(),
                host,
                Integer.parseInt(port),
                any.linkPort(),
                any.site(),
                any.publicKey(),
                any.retiredKeys());
        try (var admin = new AdminClient(folder)) {
            Roster told = admin.reaching(there).rosterOf(there.node());
            return new ClusterFolder(folder.path(), new Refresh(List.of(told)).appliedTo(folder.config()));
        }
    }

    private static ClusterFolder current(ClusterFolder folder, boolean save) {
        if (folder.recordedVersion() < Version.OLDEST
                || !Files.isReadable(folder.path().resolve(ClusterFolder.ADMIN_KEY))) {
            return folder;
        }
        ClusterFolder known = folder;
        try (var admin = new AdminClient(folder)) {
            if (!isStale(folder.config(), admin)) {
                return folder;
            }
            UnaryOperator<ClusterConfig> change = Refresh.changeFor(folder, admin);
            known = new ClusterFolder(folder.path(), change.apply(folder.config()));
            if (save) {
                // What the nodes said may be older than what another command has written meanwhile.
                String asked = ClusterFileText.of(folder.config());
                Refresh.write(folder, file -> ClusterFileText.of(file).equals(asked) ? change.apply(file) : file);
            }
            return known;
        } catch (UnknownVersionException e) {
            if (save) {
                throw e;
            }
            return known;
        } catch (ClusterException _) {
            return known;
        }
    }

    private static boolean isStale(ClusterConfig file, AdminClient admin) {
        var stale = new AtomicBoolean();
        var answered = new CompletableFuture<Boolean>();
        var unanswered = new CountDownLatch(file.processes().size());
        for (Member node : file.processes()) {
            Thread.startVirtualThread(() -> {
                try {
                    Roster roster = admin.rosterOf(node.node());
                    boolean behind = KeyExchange.tell(admin, node, Keyring.EMPTY)
                            .filter(file.keyFile()::isBehind)
                            .isPresent();
                    if (behind || knowsMore(roster, file.roster())) {
                        stale.set(true);
                    }
                    answered.complete(true);
                } catch (UnknownVersionException _) {
                    stale.set(true);
                    answered.complete(true);
                } catch (ClusterException _) {
                    // It is down, or does not take this folder's key.
                } finally {
                    unanswered.countDown();
                    if (unanswered.getCount() == 0) {
                        answered.complete(false);
                    }
                }
            });
        }
        try {
            answered.join();
            var _ = unanswered.await(STRAGGLERS.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return stale.get();
    }

    static boolean knowsMore(Roster told, Roster file) {
        return told.topology().epoch() > file.topology().epoch()
                || told.version() > file.version()
                || told.addressEpoch() > file.addressEpoch()
                || told.everyMember().stream().anyMatch(node -> node.generation() > file.generationOf(node.node()));
    }
}
