package dev.stillframe.cluster;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.Keyring;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Compares the keys that nodes use with those in a cluster's folder. A changed file proves nothing, and a node may be cut
 * off from those that were told. So a change counts as taken only where the node itself says so.
 */
public final class KeyCheck {
    /** The field that {@link #annotate} adds to a node's status. */
    public static final String DIFFER = "keys_differ";

    static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final int SIDE_BY_SIDE = 128;

    private enum State {
        TAKEN,
        DIFFERS,
        /** It answers, but not this question. */
        UNKNOWN,
        UNREACHABLE,
        /** This folder shows no sign that it has started, though it may have, from another copy. */
        UNSTARTED,
        /** It is stopped, and will read this folder. */
        DORMANT
    }

    private record Finding(Member member, State state, List<String> remarks) {
        Finding(Member member, State state, String remark) {
            this(member, state, List.of(remark));
        }
    }

    private KeyCheck() {}

    /**
     * Tells the nodes of the client keys in the folder's cluster file, and writes there what they know. It waits until every node accepts
     * exactly those, and says so in a sentence.
     * A cluster that is not running at all has nothing to wait for.
     *
     * @param revokes whether the file has revoked a key
     * @param neverStarted the operator's word that no node has started. No revocation may rest on the folder's showing no sign of that
     * @throws ClusterException that names each node which has not, and why
     */
    public static String awaitClientKeys(ClusterFolder folder, boolean revokes, boolean neverStarted, Watch watch) {
        try (AdminClient admin = clientOf(folder)) {
            var troubled = new ArrayList<Finding>();
            List<Finding> left = await(watch, () -> {
                // Another command may change the file meanwhile, and nodes then skip to that change.
                ClusterFolder now = ClusterFolder.open(folder.path());
                List<Finding> all = exchange(now, admin.with(now.config()));
                if (all.stream().anyMatch(node -> node.state == State.TAKEN || node.state == State.DIFFERS)) {
                    Dormancy.noteRunning(now);
                }
                troubled.clear();
                all.stream().filter(node -> !node.remarks.isEmpty()).forEach(troubled::add);
                return all;
            });
            if (left.isEmpty()) {
                // An issuer that is out of reach must not fail the change of another key.
                return "Every node has taken the keys of cluster.toml."
                        + (troubled.isEmpty() ? "" : " These have warnings:" + describe(troubled));
            }
            if (left.size() == folder.config().processes().size() && areDormant(left)) {
                if (revokes && !neverStarted && left.stream().anyMatch(node -> node.state == State.UNSTARTED)) {
                    throw new ClusterException(
                            "no node answers, and nodes that run from another copy of this folder would"
                                    + " still accept a revoked key. Run `stillframe key check` when they are in reach."
                                    + " If no node has ever started, nothing is left to do, and --never-started says so");
                }
                return "The cluster is not running. Each node takes the keys when it starts with this cluster.toml: "
                        + idsOf(left) + ".";
            }
            throw new ClusterException("these nodes have not taken the keys of cluster.toml:" + describe(left)
                    + "\nA node takes them as soon as it reaches one that has them. Start those that are down,"
                    + " and run `stillframe key check`");
        }
    }

    /**
     * Waits until these nodes use the certificates in their folders here. Returns those that are down, as a node is
     * whose certificate lacks its host.
     *
     * @throws ClusterException that names each one which runs with another
     */
    public static List<String> awaitCertificates(ClusterFolder folder, List<String> ids, Watch watch) {
        List<Member> members = ids.stream().map(folder.config()::member).toList();
        try (AdminClient admin = clientOf(folder)) {
            List<Finding> left = await(
                    watch,
                    () -> admin.survey(members).stream()
                            .map(node -> certificateOf(folder, node))
                            .toList());
            if (!areDormant(left)) {
                throw new ClusterException(
                        "these nodes have not taken their new certificates:" + describe(left)
                                + "\nCopy their folders to their hosts, without data. `stillframe status` names them until then");
            }
            return left.stream().map(node -> node.member.id()).toList();
        }
    }

    /** Adds a warning to the status of each node whose keys or certificates are not the folder's, and {@link #DIFFER}. */
    public static List<NodeStatus> annotate(ClusterFolder folder, AdminClient admin, List<NodeStatus> nodes) {
        List<Member> up = nodes.stream()
                .filter(node -> reportsKeys(folder, node))
                .map(NodeStatus::member)
                .toList();
        var findings = ask(folder, admin, up).iterator();
        long step = nodes.stream().mapToLong(NodeStatus::rotationStep).max().orElse(0);
        return nodes.stream()
                .map(node -> reportsKeys(folder, node)
                        ? annotate(node, findings.next(), hasOldSecrets(folder, node, step))
                        : node)
                .toList();
    }

    /** One that waits for an upgrade takes no calls, and reads its keys anew when it goes on. */
    private static boolean reportsKeys(ClusterFolder folder, NodeStatus node) {
        return !folder.config().topology().isHeld(node.member().node())
                && !node.isDown()
                && !Preparation.isWaiting(node);
    }

    private static NodeStatus annotate(NodeStatus node, Finding finding, boolean oldSecrets) {
        ObjectNode json = node.json().deepCopy();
        finding.remarks.forEach(json.withArrayProperty("warnings")::add);
        if (oldSecrets) {
            json.withArrayProperty("warnings")
                    .add(
                            "it has not taken the latest cluster.key or certificates. Copy its folder to its host, without data");
        }
        return new NodeStatus(node.member(), json.put(DIFFER, oldSecrets || finding.state == State.DIFFERS));
    }

    /** By the other nodes' step of rotation, and by its folder here unless that is older than what the node has. */
    private static boolean hasOldSecrets(ClusterFolder folder, NodeStatus node, long latestStep) {
        JsonNode fingerprint = node.json().path("gauges").path("keys_fingerprint");
        if (fingerprint.isMissingNode() || node.rotationStep() < latestStep) {
            return !fingerprint.isMissingNode();
        }
        NodeFolder here = folder.node(node.member().node());
        try {
            return here.generation() == node.member().generation()
                    && here.keysFingerprint() != fingerprint.asLong()
                    && here.isAtHand()
                    && here.rotationStep() >= node.rotationStep()
                    && !KeysInUse.ask(folder, List.of(node)).isBehind(here);
        } catch (ClusterException | GeneralSecurityException _) {
            return false; // This copy lacks the node's keys, or this user may not read them.
        }
    }

    private static Finding certificateOf(ClusterFolder folder, NodeStatus node) {
        Member member = node.member();
        if (node.isUnknown() || node.isUntrusted()) {
            return new Finding(member, State.UNKNOWN, node.warnings());
        }
        if (node.isDown()) {
            return new Finding(member, State.DORMANT, node.warnings());
        }
        return node.hasTaken(folder.node(member.node()).keysFingerprint())
                ? new Finding(member, State.TAKEN, List.of())
                : new Finding(member, State.DIFFERS, "it still uses other keys than those in its folder here");
    }

    /** Returns those that have not taken the change, once none is left to wait for or the patience is spent. */
    private static List<Finding> await(Watch watch, Supplier<List<Finding>> ask) {
        long startNanos = System.nanoTime();
        boolean told = false;
        while (true) {
            List<Finding> left =
                    ask.get().stream().filter(node -> node.state != State.TAKEN).toList();
            long waitedNanos = System.nanoTime() - startNanos;
            if (areDormant(left)
                    || waitedNanos >= watch.patience().toNanos()
                    || Thread.currentThread().isInterrupted()) {
                return left;
            }
            if (!told && waitedNanos > TIMEOUT.toNanos()) {
                told = true;
                watch.progress().accept("waiting for " + idsOf(left));
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Only a node that has answered as itself is told, and then asked again. All are heard first, since they may have passed the file. */
    private static List<Finding> exchange(ClusterFolder folder, AdminClient admin) {
        List<Member> members = folder.config().processes();
        List<Finding> before = ask(folder, admin, members);
        List<Member> answering = before.stream()
                .filter(node -> node.state == State.TAKEN || node.state == State.DIFFERS)
                .map(Finding::member)
                .toList();
        if (folder.recordedVersion() < Version.OLDEST || answering.isEmpty()) {
            return before;
        }
        Map<Member, Keyring> heard = KeyExchange.tell(admin, answering, Keyring.EMPTY);
        Keyring known = heard.values().stream().reduce(Keyring.EMPTY, Keyring::and);
        ClusterFolder now = folder.config().keyFile().isBehind(known)
                ? ClusterFileText.update(folder, file -> file.hearing(known))
                : folder;
        var _ = KeyExchange.tell(admin, heard.keySet(), now.config().keyFile().offeredTo(known));
        var again = ask(now, admin, answering).iterator();
        return before.stream()
                .map(node -> answering.contains(node.member) ? again.next() : node)
                .toList();
    }

    /** Why the cluster will not have all that the folder's file says of the keys, if it will not. */
    public static Optional<String> whyRefused(ClusterFolder folder) {
        if (folder.recordedVersion() < Version.OLDEST) {
            return Optional.empty();
        }
        try (AdminClient admin = clientOf(folder)) {
            return whyRefused(
                    folder.config().keyFile(),
                    KeyExchange.hear(admin, folder.config().processes()));
        }
    }

    static Optional<String> whyRefused(KeyFile file, Keyring known) {
        Keyring merged = known.and(file.offeredTo(known));
        if (!merged.disputed().isEmpty()) {
            return Optional.of(whyDisputed(merged.disputed()));
        }
        List<String> refused = file.refusedBy(known, merged.tables());
        return refused.isEmpty()
                ? Optional.empty()
                : Optional.of("the cluster has refused this folder's change of the keys " + refused
                        + ", which was made without knowing its latest keys. See `stillframe key list`, and make the"
                        + " change again if it is still wanted");
    }

    public static String whyDisputed(List<String> names) {
        return "the keys " + names + " are refused, since two changes that did not know of each other contradict."
                + " Add the one that is right again, with `stillframe key add`";
    }

    private static List<Finding> ask(ClusterFolder folder, AdminClient admin, List<Member> members) {
        return members.stream()
                .gather(Gatherers.mapConcurrent(SIDE_BY_SIDE, (Member member) -> ask(folder, admin, member)))
                .toList();
    }

    private static Finding ask(ClusterFolder folder, AdminClient admin, Member member) {
        try {
            HttpResponse<byte[]> response =
                    admin.send(member.node(), admin.request(member.node(), KeyReport.PATH), TIMEOUT);
            if (response.statusCode() != 200) {
                String why =
                        response.statusCode() == 404 ? "it runs an older release" : "HTTP " + response.statusCode();
                return new Finding(member, State.UNKNOWN, "it does not say which keys it accepts: " + why);
            }
            return compare(folder, member, JSON.readValue(response.body(), KeyReport.class));
        } catch (ClusterException | IOException e) {
            return causedBy(e, CertificateException.class)
                    ? new Finding(member, State.UNKNOWN, ClusterException.reason(e))
                    : absent(folder, member, causedBy(e, ConnectException.class), ClusterException.reason(e));
        }
    }

    /** By the node's own word. One of an earlier release does not say. */
    static boolean needsKeys(AdminClient admin, Member node) {
        try {
            byte[] report = admin.send(node.node(), admin.request(node.node(), KeyReport.PATH), TIMEOUT)
                    .body();
            return Boolean.TRUE.equals(JSON.readValue(report, KeyReport.class).needsKeys());
        } catch (IOException e) {
            throw ClusterException.of(node.id() + " does not say whether calls need a key", e);
        }
    }

    /** Those that the node takes, as {@link KeyReport#entriesOf} gives them. One of an early release does not say. */
    static Optional<List<String>> keysOf(AdminClient admin, Member node) {
        try {
            HttpResponse<byte[]> reply = admin.send(node.node(), admin.request(node.node(), KeyReport.PATH), TIMEOUT);
            return reply.statusCode() == 200
                    ? Optional.of(JSON.readValue(reply.body(), KeyReport.class).keys())
                    : Optional.empty();
        } catch (IOException e) {
            throw ClusterException.of(node.id() + " does not say which keys it takes", e);
        }
    }

    private static Finding compare(ClusterFolder folder, Member member, KeyReport report) {
        ClusterConfig config = folder.config();
        KeyReport wanted =
                KeyReport.of(member, config.topology().epoch(), config.needsKeys(), config.clientKeys(), List.of());
        if (!wanted.publicKey().equals(report.publicKey())) {
            return absent(folder, member, false, "another node answers at its address");
        }
        var remarks = new ArrayList<>(report.differencesFrom(wanted));
        State state = remarks.isEmpty() ? State.TAKEN : State.DIFFERS;
        if (state == State.TAKEN && report.epoch() > wanted.epoch()) {
            state = State.UNKNOWN;
            remarks.add("it knows of a change of nodes that this cluster.toml lacks");
        }
        remarks.addAll(report.problems());
        return new Finding(member, state, remarks);
    }

    private static Finding absent(ClusterFolder folder, Member member, boolean refused, String reason) {
        State state = Dormancy.isStoppedHere(folder, member, refused)
                ? State.DORMANT
                : Dormancy.seemsUnstarted(folder, member) ? State.UNSTARTED : State.UNREACHABLE;
        return new Finding(member, state, reason);
    }

    static AdminClient clientOf(ClusterFolder folder) {
        return Files.isReadable(folder.path().resolve(ClusterFolder.ADMIN_KEY))
                ? new AdminClient(folder)
                : new AdminClient(folder, "none");
    }

    private static boolean causedBy(Throwable failure, Class<?> type) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).anyMatch(type::isInstance);
    }

    private static boolean areDormant(List<Finding> nodes) {
        return nodes.stream().allMatch(node -> node.state == State.DORMANT || node.state == State.UNSTARTED);
    }

    private static String idsOf(List<Finding> nodes) {
        return Watch.some(nodes.stream().map(node -> node.member.id()).toList());
    }

    private static String describe(List<Finding> nodes) {
        return nodes.stream()
                .map(node -> "\n  " + node.member.id() + ": " + String.join("; ", node.remarks))
                .collect(joining());
    }
}
