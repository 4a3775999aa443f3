package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Eviction;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Release;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Administers a cluster over HTTP, with the admin key from its folder. Thread-safe. */
public final class AdminClient implements AutoCloseable {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration DEPLOY_TIMEOUT = Duration.ofMinutes(2);
    private static final int READY_LOOKS = 25;
    private static final Duration READY_PAUSE = Duration.ofMillis(200);
    private static final int SIDE_BY_SIDE = 128;

    /** What a shared node serves for each of its replicas. */
    private static final Pattern OF_A_REPLICA = Pattern.compile("/v1/admin/(?!roster|faults).*|/v1/ready|/metrics");

    private final ClusterConfig config;
    private final String key;
    private final String operatorProof;
    private final HttpClient http;

    public AdminClient(ClusterFolder folder) {
        this(folder, folder.adminKey(), OperatorProof.of(folder, folder.adminKey()));
    }

    /** With a lesser key it can still find a ready node, and send it calls. */
    public AdminClient(ClusterFolder folder, String key) {
        this(folder, key, "");
    }

    private AdminClient(ClusterFolder folder, String key, String operatorProof) {
        if (!key.matches("[!-~]+")) {
            throw new ClusterException(
                    "the key's file must hold one key and nothing else, but it is empty, or has spaces,"
                            + " several lines or characters outside ASCII");
        }
        this.config = folder.config();
        this.key = key;
        this.operatorProof = operatorProof;
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                // By default it would start a platform thread for each of a burst of calls.
                .executor(Thread::startVirtualThread);
        http = (config.tls() ? builder.sslContext(folder.sslContext()) : builder).build();
    }

    private AdminClient(ClusterConfig config, String key, String operatorProof, HttpClient http) {
        this.operatorProof = operatorProof;
        this.config = config;
        this.key = key;
        this.http = http;
    }

    /** The same connections, for a cluster that has changed. Closing either closes both. */
    public AdminClient with(ClusterConfig changed) {
        return new AdminClient(changed, key, operatorProof, http);
    }

    /** The same connections, with a slot's address as another account has it. */
    AdminClient reaching(Member holder) {
        var members = new ArrayList<>(config.everyMember());
        members.set(holder.node(), holder);
        return with(config.with(new Roster(config.topology(), members)));
    }

    /** Every node's status, in the order of their numbers. */
    public List<NodeStatus> status() {
        return status(config.members());
    }

    public List<NodeStatus> status(List<Member> members) {
        return survey(members).stream().map(NodeStatus::requireKnown).toList();
    }

    /** The same, but a node that turns this client away is {@link NodeStatus#isUnknown}, where the others throw. */
    public List<NodeStatus> survey(List<Member> members) {
        return survey(members, "");
    }

    List<NodeStatus> survey(List<Member> members, String query) {
        return members.stream()
                .gather(Gatherers.mapConcurrent(SIDE_BY_SIDE, (Member member) -> survey(member.node(), query)))
                .toList();
    }

    public NodeStatus status(int node) {
        return survey(node, "").requireKnown();
    }

    private NodeStatus survey(int node, String query) {
        try {
            byte[] body = succeed(node, request(node, "/v1/admin/status" + query), STATUS_TIMEOUT);
            Member member = config.member(node);
            JsonNode status = JSON.readTree(body);
            String id = status.path("id").asText(member.id());
            return id.equals(member.id()) ? new NodeStatus(member, status) : NodeStatus.displaced(member, id);
        } catch (ClusterException | IOException e) {
            String reason = ClusterException.reason(e);
            boolean untrusted = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .anyMatch(CertificateException.class::isInstance);
            if (untrusted) {
                return NodeStatus.untrusted(config.member(node), reason);
            }
            return reason.startsWith("unauthorized")
                    ? NodeStatus.unknown(config.member(node), reason)
                    : NodeStatus.down(config.member(node), reason);
        }
    }

    /** Refuses a copy of the cluster file from before a change that any of these nodes has taken. */
    List<NodeStatus> requireCurrent(List<NodeStatus> nodes) {
        nodes.forEach(node -> UnknownVersionException.check("the cluster", node.clusterVersion()));
        if (nodes.stream().anyMatch(node -> node.epoch() > config.topology().epoch())) {
            throw new ClusterException("the cluster's nodes have changed" + Roster.OUT_OF_DATE);
        }
        return nodes;
    }

    /** The file's roster, with each later change that one of these nodes has heard of. */
    public Roster withWhatIsKnownTo(List<NodeStatus> nodes) {
        return rostersOf(nodes).stream().reduce(config.roster(), Roster::merge);
    }

    /** Of those of these nodes that answer. */
    List<Roster> rostersOf(List<NodeStatus> nodes) {
        return answering(nodes).map(this::rosterOf).toList();
    }

    /** The same, but a node that has stopped since is left out. */
    List<Roster> rostersStillGivenBy(List<NodeStatus> nodes) {
        var rosters = new ArrayList<Roster>();
        answering(nodes).forEach(node -> succeeds(() -> rosters.add(rosterOf(node))));
        return rosters;
    }

    private Stream<Integer> answering(List<NodeStatus> nodes) {
        return nodes.stream()
                .filter(status -> !status.isDown() && !status.isUnknown())
                .map(status -> config.holderOf(status.member()).node())
                .distinct();
    }

    Roster rosterOf(int node) {
        return Roster.parse(succeed(node, request(node, "/v1/admin/known-roster"), STATUS_TIMEOUT), config);
    }

    /** A replacement begins no epoch. Nodes that run under the file's learn nothing from it, but refuse it if it lacks one. */
    void requireKnownMachines(List<NodeStatus> nodes) {

        List<Member> current = nodes.stream()
                .filter(node -> node.epoch() == config.topology().epoch())
                .map(NodeStatus::member)
                .toList();
        announceToAll(current, config.roster()).values().stream()
                .filter(reason -> reason.endsWith(Roster.OUT_OF_DATE))
                .findFirst()
                .ifPresent(reason -> {
                    throw new ClusterException("nothing was changed: " + reason);
                });
    }

    /** A node for a command that goes through the file's groups, and would miss any that it lacks. */
    int readyForEveryGroup() {
        int node = anyReadyOr(NodeStatus::leadsQuarantined).node();
        requireCurrent(List.of(status(node)));
        return node;
    }

    /** The replica that leads the group in the newest term, if any says that it does. */
    public Optional<Member> leader(int group) {
        return status(config.membersOf(group)).stream()
                .filter(NodeStatus::isLeader)
                .max(Comparator.comparingLong(NodeStatus::term))
                .map(NodeStatus::member);
    }

    public boolean isReady(int node) {
        try {
            return send(node, request(node, "/v1/ready"), STATUS_TIMEOUT).statusCode() == 200;
        } catch (ClusterException _) {
            return false;
        }
    }

    /** The first of these nodes that is ready. It needs no right. */
    public Member anyReady(List<Member> members) {
        return anyReadyOr(members, null);
    }

    /** A node that runs may be unready for a moment, as during an election. */
    private Member anyReadyOr(List<Member> members, @Nullable Predicate<NodeStatus> willDo) {
        for (int look = 0; look < READY_LOOKS; look++) {
            Optional<Member> ready = firstReady(members);
            if (ready.isPresent()) {
                return ready.get();
            }
            List<NodeStatus> nodes = survey(members);
            if (willDo != null) {
                Optional<NodeStatus> other = nodes.stream().filter(willDo).findFirst();
                if (other.isPresent()) {
                    return other.get().member();
                }
                nodes.forEach(NodeStatus::requireKnown);
            }
            if (nodes.stream().allMatch(node -> node.isDown())) {
                break;
            }
            LockSupport.parkNanos(READY_PAUSE.toNanos());
        }
        throw new ClusterException("no node is ready. Is the cluster running? `stillframe status` says what is wrong");
    }

    private Optional<Member> firstReady(List<Member> members) {
        if (isReady(members.getFirst().node())) {
            return Optional.of(members.getFirst());
        }
        return members.stream()
                .gather(Gatherers.mapConcurrent(
                        SIDE_BY_SIDE, (Member member) -> Optional.of(member).filter(it -> isReady(it.node()))))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** The tables that are deployed, as a ready node describes them. */
    public List<JsonNode> tables() throws IOException {
        return get(anyReady(config.processes()).node(), "/v1/admin/tables")
                .path("tables")
                .valueStream()
                .toList();
    }

    /** About a megabyte of the node's certified blocks, one JSON line each. Ask again for more. */
    public List<String> log(int node, long fromHeight) {
        byte[] lines = succeed(node, request(node, "/v1/admin/log?from=" + fromHeight), TIMEOUT);
        return new String(lines, UTF_8).lines().toList();
    }

    /** Installs or upgrades an application through any ready node, and returns that node's answer. */
    public JsonNode deploy(Path jar, int spread) {
        return deploy(jar, spread, Consent.NONE);
    }

    /** The same, which may destroy what the operator has named. */
    public JsonNode deploy(Path jar, int spread, Consent consent) {
        return deploy(jar, spread, consent, false);
    }

    /** {@code keepCallers} refuses a jar that could fail the running version's clients. */
    public JsonNode deploy(Path jar, int spread, Consent consent, boolean keepCallers) {
        try {
            return deploy(Files.readAllBytes(jar), spread, consent, keepCallers);
        } catch (IOException e) {
            throw ClusterException.of("cannot deploy " + jar, e);
        }
    }

    public JsonNode deploy(byte[] jar, int spread) throws IOException {
        return deploy(jar, spread, Consent.NONE, false);
    }

    private JsonNode deploy(byte[] jar, int spread, Consent consent, boolean keepCallers) throws IOException {
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        if (spread != Release.SAME_SPREAD) {
            query.add("spread=" + spread);
        }
        if (keepCallers) {
            query.add("keep_callers=1");
        }
        consent.erased().forEach(field -> query.add("erase=" + URLEncoder.encode(field, UTF_8)));
        consent.expiring().forEach(table -> query.add("expire=" + URLEncoder.encode(table, UTF_8)));
        int node = anyReadyOr(status -> status.cannotLoadAnApplication() || status.leadsQuarantined())
                .node();
        HttpRequest.Builder request = request(node, "/v1/admin/deploy" + query).POST(BodyPublishers.ofByteArray(jar));
        return JSON.readTree(succeed(node, request, DEPLOY_TIMEOUT));
    }

    /** A node that cannot load an application, or whose group is quarantined, is not ready, but takes what mends that. */
    private Member anyReadyOr(Predicate<NodeStatus> willDo) {
        return anyReadyOr(config.members(), willDo);
    }

    /** Deletes what is left of a removed service, or of a removed table that is named {@code service.table}. */
    public void drop(String name) {
        int node = anyReadyOr(NodeStatus::leadsQuarantined).node();
        succeed(node, request(node, "/v1/admin/drop").POST(BodyPublishers.ofString(name)), DEPLOY_TIMEOUT);
    }

    /** Whether a node refused in a way that trying again will not change. */
    static boolean isLasting(ClusterException e) {
        return Stream.of("bad_request", "not_found", "unauthorized", "stopped")
                .anyMatch(ClusterException.reason(e)::startsWith);
    }

    /** False if it is worth another try. */
    static boolean succeeds(Runnable call) {
        try {
            call.run();
            return true;
        } catch (ClusterException e) {
            if (isLasting(e)) {
                throw e;
            }
            return false;
        }
    }

    /** Has a node pass a command to a group's leader, and returns the reply. */
    JsonNode tellLeader(int node, int group, String path, String body) {
        try {
            return JSON.readTree(succeed(
                    node,
                    request(node, path + (path.contains("?") ? "&" : "?") + "group=" + group)
                            .POST(BodyPublishers.ofString(body)),
                    TIMEOUT));
        } catch (IOException e) {
            throw ClusterException.of("cannot read the reply of " + Topology.groupName(group), e);
        }
    }

    public void forceElection(int node) {
        survey(node, "").requireItself();
        succeed(node, request(node, "/v1/admin/force-election").POST(BodyPublishers.noBody()), TIMEOUT);
    }

    /** Has a node keep its state at a frame, and returns that state's height, digest and number of parts. */
    JsonNode get(int node, String path) throws IOException {
        return JSON.readTree(succeed(node, request(node, path), TIMEOUT));
    }

    JsonNode post(int node, String path) throws IOException {
        return JSON.readTree(succeed(node, request(node, path).POST(BodyPublishers.noBody()), TIMEOUT));
    }

    JsonNode pin(int node, long frame) throws IOException {
        return JSON.readTree(
                succeed(node, request(node, "/v1/admin/pin?frame=" + frame).POST(BodyPublishers.noBody()), TIMEOUT));
    }

    byte[] bytes(int node, String path, Duration timeout) {
        return succeed(node, request(node, path), timeout);
    }

    byte[] pinnedPart(int node, long frame, int index) {
        return succeed(node, request(node, "/v1/admin/pinned?frame=" + frame + "&part=" + index), TIMEOUT);
    }

    /** Returns once the node has the roster on disk, and has cut its links to those whom it replaces. */
    void announce(int node, Roster roster) {
        succeed(
                node,
                request(node, "/v1/admin/roster").POST(BodyPublishers.ofByteArray(roster.toBytes())),
                STATUS_TIMEOUT);
    }

    /** Returns the nodes that could not be told, each with its name and the reason. */
    Map<Integer, String> announceToAll(List<Member> members, Roster roster) {
        var untold = new TreeMap<Integer, String>();
        members.stream()
                .map(config::holderOf)
                .distinct()
                .gather(Gatherers.mapConcurrent(
                        SIDE_BY_SIDE, (Member member) -> Map.entry(member, tryAnnounce(member, roster))))
                .forEach(told -> told.getValue()
                        .ifPresent(reason ->
                                untold.put(told.getKey().node(), told.getKey().id() + ": " + reason)));
        return untold;
    }

    private Optional<String> tryAnnounce(Member member, Roster roster) {
        try {
            announce(member.node(), roster);
            return Optional.empty();
        } catch (ClusterException e) {
            return Optional.of(ClusterException.reason(e));
        }
    }

    /** Has a node pass a wish to the controller's group. It returns once that group has stored the wish. */
    void wish(int node, Wish wish) {
        String path = "/v1/admin/wish?group=" + Change.groupOf(wish.from());
        succeed(node, request(node, path).POST(BodyPublishers.ofByteArray(wish.toBytes())), TIMEOUT);
    }

    void evict(int node, int group, Eviction eviction) {
        String path = "/v1/admin/evict?group=" + group + "&replica=" + eviction.replica() + "&epoch=" + eviction.epoch()
                + "&generation=" + eviction.generation();
        succeed(node, request(node, path).POST(BodyPublishers.noBody()), TIMEOUT);
    }

    void holdRepairs(int node, boolean held) {
        String path = "/v1/admin/hold-repairs?group=" + Change.groupOf(config.topology()) + "&held=" + (held ? 1 : 0);
        succeed(node, request(node, path).POST(BodyPublishers.noBody()), TIMEOUT);
    }

    /** What the controller says, if this replica is the first group's leader. */
    Optional<Progress> progress(int node, boolean attending) {
        try {
            HttpRequest.Builder request = request(node, "/v1/admin/change" + (attending ? "?attend=1" : ""));
            return Optional.of(Progress.read(new Decoder(succeed(node, request, STATUS_TIMEOUT))));
        } catch (ClusterException | MalformedException _) {
            return Optional.empty();
        }
    }

    /** The same from whichever replica leads the first group. */
    Optional<Progress> progress(List<NodeStatus> nodes) {
        Topology topology = config.topology();
        return nodes.stream()
                .filter(node ->
                        node.isLeader() && topology.groupOf(node.member().node()) == Change.groupOf(topology))
                .max(Comparator.comparingLong(NodeStatus::term))
                .flatMap(leader -> progress(leader.member().node(), false));
    }

    Optional<Progress> progress() {
        return progress(survey(config.membersOf(Change.groupOf(config.topology()))));
    }

    /** The file says what was under way when a command last looked, and the controller may have gone on since. */
    public ClusterConfig withWhatIsUnderWay(List<NodeStatus> nodes) {
        return progress(nodes)
                .map(told -> config.with(config.changes().asOf(told, config.topology())))
                .orElse(config);
    }

    /** What a new group starts with. */
    byte[] founding(int node) {
        return succeed(node, request(node, "/v1/admin/founding"), DEPLOY_TIMEOUT);
    }

    /** Replaces the node's faults. */
    public void inject(int node, Faults faults) {
        String body = JSON.valueToTree(faults).toString();
        succeed(node, request(node, "/v1/admin/faults").POST(BodyPublishers.ofString(body)), TIMEOUT);
    }

    /** A request to a node or a held replica, with the key. */
    public HttpRequest.Builder request(int node, String path) {
        Member member = config.member(node);
        boolean held =
                config.topology().isHeld(node) && OF_A_REPLICA.matcher(path).matches();
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        config.url(member).resolve(held ? "/replicas/" + member.id() + path : path))
                .header("Authorization", "Bearer " + key);
        return operatorProof.isEmpty() ? request : request.header(OperatorProof.HEADER, operatorProof);
    }

    /** Returns the node's response, whatever its status. The timeout covers the body too. */
    public HttpResponse<byte[]> send(int node, HttpRequest.Builder request, Duration timeout) {
        Member member = config.member(node);
        String doing = "cannot reach " + member.id() + " at " + config.url(member);
        Future<HttpResponse<byte[]>> response = http.sendAsync(request.build(), BodyHandlers.ofByteArray());
        try {
            return response.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw ClusterException.of(doing, e);
        } catch (TimeoutException e) {
            throw new ClusterException(doing + ": no answer in " + timeout.toSeconds() + " s", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException(doing + ": interrupted", e);
        } finally {
            response.cancel(true);
        }
    }

    private byte[] succeed(int node, HttpRequest.Builder request, Duration timeout) {
        HttpResponse<byte[]> response = send(node, request, timeout);
        if (response.statusCode() == 200) {
            return response.body();
        }
        try {
            JsonNode error = JSON.readTree(response.body()).required("error");
            throw new ClusterException(
                    error.path("code").asText() + ": " + error.path("message").asText());
        } catch (IOException | IllegalArgumentException e) {
            throw new ClusterException(response.uri() + " answered " + response.statusCode() + ", and is no node", e);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
