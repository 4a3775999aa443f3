package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.KeyExchange;
import dev.stillframe.cluster.KeyText;
import dev.stillframe.core.across.change.Eviction;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.move.Retirement;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** The paths under {@code /v1/admin/}. {@link Routes} has checked the key. */
public final class AdminRoutes {
    private static final int LOG_PAGE_BYTES = 1 << 20;
    private static final int ROSTER_BYTES = 4 << 20;

    private final ReplicaGuard replica;
    private final Reports reports;
    private final boolean hasGroup;
    private final NodeControls node;

    public AdminRoutes(ReplicaGuard replica, boolean hasGroup, Reports reports, NodeControls node) {
        this.replica = replica;
        this.reports = reports;
        this.hasGroup = hasGroup;
        this.node = node;
    }

    Route route(String path, Head head, Access access) {
        long key = access.principal(head.headers()).mark();
        return switch (path) {
            case "/v1/admin/status" -> head.get((_, done) -> reports.status(done));
            case "/v1/admin/tables" -> head.get((_, done) -> reports.tables(done));
            case "/v1/admin/log" -> ofVoter(log(head));
            case "/v1/admin/deploy" -> head.post(deploy(head, key));
            case "/v1/admin/drop" -> head.post(Route.withSmallBody((name, done) -> drop(name, key, done)));
            case "/v1/admin/messages/list" -> triage(head, key, Triage.Verb.LIST);
            case "/v1/admin/messages/retry" -> triage(head, key, Triage.Verb.RETRY);
            case "/v1/admin/messages/drop" -> triage(head, key, Triage.Verb.DROP);
            case "/v1/admin/messages/skip" -> triage(head, key, Triage.Verb.SKIP);
            case "/v1/admin/messages/list_timers" -> triage(head, key, Triage.Verb.LIST_TIMERS);
            case "/v1/admin/messages/cancel_timers" -> triage(head, key, Triage.Verb.CANCEL_TIMERS);
            case "/v1/admin/messages/list_calls" -> triage(head, key, Triage.Verb.LIST_CALLS);
            case "/v1/admin/messages/retry_calls" -> triage(head, key, Triage.Verb.RETRY_CALLS);
            case "/v1/admin/messages/drop_calls" -> triage(head, key, Triage.Verb.DROP_CALLS);
            case "/v1/admin/messages/list_endpoints" -> triage(head, key, Triage.Verb.LIST_ENDPOINTS);
            case "/v1/admin/messages/change_endpoint" -> triage(head, key, Triage.Verb.CHANGE_ENDPOINT);
            case "/v1/admin/pin" -> ofVoter(pin(head));
            case "/v1/admin/pinned" -> ofVoter(pinned(head));
            case "/v1/admin/archive" -> ofVoter(ArchiveRoute.of(head, replica, access));
            case "/v1/admin/stop" -> toLeader(head, key, new Command.Stop());
            case "/v1/admin/move" -> move(head, key);
            case "/v1/admin/shards" -> toLeader(head, key, Command.DescribeShards::new);
            case "/v1/admin/reshard" -> reshard(head, key);
            case "/v1/admin/wish" -> wish(head, key);
            case "/v1/admin/hold-repairs" ->
                toLeader(head, key, new Command.HoldRepairs(head.parameter("held", 0, 1) == 1));
            case "/v1/admin/evict" -> evict(head, key);
            case "/v1/admin/needs" -> {
                int other = (int) head.parameter("other", 0, Topology.MOST_GROUPS - 1);
                yield toLeader(head, key, new Command.WriteOff(other, Retirement.ANY_EPOCH, true));
            }
            case "/v1/admin/change" -> change(head);
            case "/v1/admin/roster" ->
                head.post(new Route(ROSTER_BYTES, "4 MiB", (body, done) -> done.accept(announce(body))));
            case KeyExchange.PATH -> keys(head);
            case "/v1/admin/known-roster" ->
                head.get((_, done) -> done.accept(new Reply(
                        200,
                        "application/toml",
                        node.folder().get().config().roster().toBytes())));
            case "/v1/admin/founding" -> ofVoter(head.get((_, done) -> replica.run(it -> done.accept(founding(it)))));
            case "/v1/admin/force-election" -> ofVoter(head.post(Route.withNoBody((_, done) -> forceElection(done))));
            case "/v1/admin/lost" ->
                ofVoter(head.get((_, done) ->
                        replica.run(it -> done.accept(Reply.of(it.tornRows().lostTimes())))));
            case "/v1/admin/torn" -> ofVoter(torn(head));
            case "/v1/admin/faults" -> head.post(Route.withSmallBody((body, done) -> done.accept(inject(body))));
            default -> throw Routes.notFound(path);
        };
    }

    private Route ofVoter(Route route) {
        if (!hasGroup) {
            throw new Refusal(Code.BAD_REQUEST, "this node is a reader with no vote. Ask a replica of a group");
        }
        return route;
    }

    private Route keys(Head head) {
        String text = head.headers().get(KeyExchange.KNOWS);
        long known = text == null ? Version.OLDEST : Head.number(KeyExchange.KNOWS, text, 0, Integer.MAX_VALUE);
        return head.post(new Route(ROSTER_BYTES, "4 MiB", (body, done) -> done.accept(exchangeKeys(known, body))));
    }

    private Reply exchangeKeys(long knownVersion, byte[] body) {
        Keyring told;
        try {
            told = KeyText.requireSound(Keyring.parse(body));
        } catch (ClusterException | MalformedException e) {
            return Reply.failure(Code.BAD_REQUEST, "these are no client keys: " + ClusterException.reason(e));
        }
        int version = node.folder().get().config().roster().version();
        if (!told.equals(Keyring.EMPTY) && knownVersion < version) {
            return Reply.failure(
                    Code.BAD_REQUEST, "the cluster is at version " + version + ", which this command does not know");
        }
        return new Reply(
                200, "application/octet-stream", node.keys().apply(told).toBytes());
    }

    private Route log(Head head) {
        long from = head.parameter("from", 0, Long.MAX_VALUE, 0);
        return head.get((_, done) -> replica.run(it ->
                it.log(from, LOG_PAGE_BYTES, lines -> done.accept(new Reply(200, "application/x-ndjson", lines)))));
    }

    private static Reply founding(Replica replica) {
        Failure recovering = replica.whyNoFounding();
        return recovering != null
                ? Reply.of(recovering)
                : new Reply(200, "application/octet-stream", replica.founding());
    }

    private Route deploy(Head head, long key) {
        int spread = (int) head.parameter("spread", 1, Release.MAX_SPREAD, Release.SAME_SPREAD);
        var consent = new Consent(head.texts("erase"), head.texts("expire"));
        boolean keepCallers = head.parameter("keep_callers", 0, 1, 0) == 1;
        return new Route(
                Limits.MAX_JAR_BYTES,
                (Limits.MAX_JAR_BYTES >> 20) + " MiB for a jar",
                (jar, done) -> command(done, (it, then) -> it.deploy(jar, spread, consent, keepCallers, key, then)));
    }

    private void drop(byte[] name, long key, Consumer<Reply> done) {
        command(done, (it, then) -> it.drop(new String(name, StandardCharsets.UTF_8), key, then));
    }

    private void command(Consumer<Reply> done, BiConsumer<Replica, Consumer<Response>> use) {
        replica.run(it -> use.accept(it, response -> done.accept(Reply.of(response))));
    }

    private Route triage(Head head, long key, Triage.Verb verb) {
        return toLeader(head, key, name -> new Command.Messages(new Triage(verb, name)));
    }

    private Route move(Head head, long key) {
        int to = (int) head.parameter("to", 0, Topology.MOST_GROUPS - 1);
        boolean follows = head.parameter("follow", 0, 1, 0) == 1;
        return toLeader(head, key, shard -> new Command.MoveShard(shard, to, follows));
    }

    private Route reshard(Head head, long key) {
        int shards = (int) head.parameter("shards", 1, Homes.MOST_SHARDS);
        return toLeader(head, key, service -> new Command.ReshardService(service, shards));
    }

    /** Makes a command of the body, for the leader of the group that the query names. */
    private Route toLeader(Head head, long key, Function<String, Command> command) {
        int group = (int) head.parameter("group", 0, Topology.MOST_GROUPS - 1);
        return head.post(Route.withSmallBody((body, done) -> command(
                done,
                (it, then) ->
                        it.administer(group, command.apply(new String(body, StandardCharsets.UTF_8)), key, then))));
    }

    /** The same for a command that has no body. */
    private Route toLeader(Head head, long key, Command command) {
        return Route.withNoBody(toLeader(head, key, _ -> command).handler());
    }

    private Route wish(Head head, long key) {
        int group = (int) head.parameter("group", 0, Topology.MOST_GROUPS - 1);
        return head.post(new Route(ROSTER_BYTES, "4 MiB", (body, done) -> {
            try {
                var wish = new Command.MakeWish(Wish.read(new Decoder(body)));
                command(done, (it, then) -> it.administer(group, wish, key, then));
            } catch (MalformedException e) {
                done.accept(Reply.failure(Code.BAD_REQUEST, "this is no wish: " + ClusterException.reason(e)));
            }
        }));
    }

    private Route evict(Head head, long key) {
        if (node.folder().get().config().changes().version() < Version.SEVEN) {
            throw Routes.notFound("/v1/admin/evict");
        }
        var eviction = new Eviction(
                (int) head.parameter("replica", 0, Topology.MOST_REPLICAS - 1),
                head.parameter("epoch", 0, Long.MAX_VALUE),
                (int) head.parameter("generation", 0, Integer.MAX_VALUE - 1));
        return toLeader(head, key, new Command.Evict(eviction));
    }

    private Route change(Head head) {
        boolean attending = head.parameter("attend", 0, 1, 0) == 1;
        return head.get((_, done) -> replica.run(it -> {
            Progress progress = it.progress(attending);
            done.accept(
                    progress == null
                            ? Reply.failure(Code.UNAVAILABLE, "this replica does not lead")
                            : new Reply(200, "application/octet-stream", progress.toBytes()));
        }));
    }

    private Route torn(Head head) {
        int group = (int) head.parameter("group", 0, Topology.MOST_GROUPS - 1);
        var lost = new LostTime(head.parameter("after", 0, Long.MAX_VALUE), head.parameter("until", 0, Long.MAX_VALUE));
        return head.get((_, done) ->
                replica.run(it -> it.tornRows().list(group, lost, response -> done.accept(Reply.of(response)))));
    }

    private Route pin(Head head) {
        long frame = head.parameter("frame", 0, Long.MAX_VALUE);
        return head.post(Route.withNoBody((_, done) ->
                replica.run(it -> it.pins().pin(frame, response -> done.accept(Reply.of(response))))));
    }

    private Route pinned(Head head) {
        long frame = head.parameter("frame", 0, Long.MAX_VALUE);
        int index = (int) head.parameter("part", 0, Integer.MAX_VALUE);
        return head.get((_, done) -> replica.run(it -> it.pins()
                .part(
                        frame,
                        index,
                        part -> done.accept(new Reply(200, "application/octet-stream", part)),
                        failure -> done.accept(Reply.of(failure)))));
    }

    private Reply announce(byte[] roster) {
        try {
            node.rosters().accept(roster);
            return Reply.OK;
        } catch (ClusterException e) {
            return Reply.failure(Code.BAD_REQUEST, ClusterException.reason(e));
        }
    }

    private void forceElection(Consumer<Reply> done) {
        node.trustOwnKeys().run();
        replica.run(it -> it.forceElection());
        done.accept(Reply.OK);
    }

    private Reply inject(byte[] body) {
        Consumer<Faults> faults = node.faults();
        if (faults == null) {
            return Reply.failure(Code.NOT_FOUND, "this node was started without --allow-faults");
        }
        try {
            faults.accept(Faults.parse(body));
            return Reply.OK;
        } catch (IOException | ClusterException e) {
            return Reply.failure(Code.BAD_REQUEST, ClusterException.reason(e));
        }
    }
}
