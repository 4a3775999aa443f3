package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.KeyReport;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.lane.HttpLane;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/** Every path that a node serves, for one lane. All but reads and the health check cross to the replica's thread. */
public final class Routes implements Function<HttpRequest, Route> {
    private static final String READ = "/v1/read/";
    private static final String UPDATE = "/v1/update/";
    private static final String SETTLE = "/v1/settle/";
    private static final String ADMIN = "/v1/admin/";
    private static final String CONSOLE = "/console/";

    private final HttpLane lane;
    private final Crossing crossing;
    private final Access access;
    private final CallRoute calls;
    private final WatchRoute watches;
    private final Reports reports;
    private final AdminRoutes admin;
    private final ReplicaGuard replica;
    private final Health health;

    public Routes(Shared shared, HttpLane lane) {
        this.lane = lane;
        this.crossing = new Crossing(lane, shared.replicaThread);
        this.access = shared.access;
        this.calls = new CallRoute(shared, lane, crossing);
        this.watches = new WatchRoute(shared, lane);
        this.reports = shared.reports;
        this.admin = shared.admin;
        this.replica = shared.replica;
        this.health = shared.health;
    }

    @Override
    public Route apply(HttpRequest request) {
        access.refuseOtherOrigins(request.headers());
        access.refuseOtherClusters(request.headers());
        return Head.route(request, this::route);
    }

    private Route route(Head head) {
        String path = head.path();
        boolean update = path.startsWith(UPDATE);
        if (update || path.startsWith(READ)) {
            String target = path.substring((update ? UPDATE : READ).length());
            return head.post(calls.route(update ? CallRoute.Kind.UPDATE : CallRoute.Kind.READ, target, head));
        }
        if (path.startsWith(SETTLE)) {
            return settle(path.substring(SETTLE.length()), head);
        }
        if (WatchRoute.serves(path)) {
            return head.post(watches.route(path, head));
        }
        if (path.equals("/v1/health")) {
            return head.get((_, done) -> done.accept(health.reply()));
        }
        Route route = report(path, head);
        int deadlineMs = path.startsWith(TableRoutes.PATH) ? TableRoutes.earlyDeadlineMs(head) : 0;
        return route.handledBy(
                (body, done) -> serve(path, head, body, deadlineMs == 0 ? done : within(deadlineMs, done)));
    }

    /** Replies in time, while the work goes on to its own end. */
    private Consumer<Reply> within(int deadlineMs, Consumer<Reply> done) {
        var replied = new AtomicBoolean();
        Consumer<Reply> once = reply -> {
            if (!replied.getAndSet(true)) {
                done.accept(reply);
            }
        };
        CompletableFuture.delayedExecutor(deadlineMs, TimeUnit.MILLISECONDS, crossing.lane())
                .execute(() -> once.accept(Reply.failure(Code.DEADLINE, "no answer within " + deadlineMs + " ms")));
        return once;
    }

    /** A body may come long after its head, so the caller's rights are those of this moment. */
    private void serve(String path, Head head, byte[] body, Consumer<Reply> done) {
        Consumer<Reply> answered = done;
        Route route;
        try {
            if (path.startsWith(ADMIN) && head.method().equals(HttpMethod.POST)) {
                answered = access.changes().begin(access.principal(head.headers()), answered);
            }
            route = report(path, head);
            if (!path.startsWith(SlowCallRoutes.PATH)) {
                route = crossing.onReplica(route);
            }
        } catch (Refusal e) {
            answered.accept(e.reply());
            return;
        }
        route.handler().handle(body, answered);
    }

    private Route settle(String target, Head head) {
        if (head.method().equals(HttpMethod.GET)) {
            return calls.route(CallRoute.Kind.CHECK, target, head);
        }
        if (!head.method().equals(HttpMethod.POST)) {
            throw Refusal.wrongMethod("GET, POST", "this path takes GET or POST, not " + head.method());
        }
        try {
            return calls.route(CallRoute.Kind.SETTLE, target, head);
        } catch (Refusal e) {
            throw access.mayHaveAdmitted(head.headers()) ? e.reworded(Access::forSettling) : e;
        }
    }

    private Route report(String path, Head head) {
        if (path.startsWith(ADMIN)) {
            access.requireAdmin(head.headers());
            return path.startsWith(SlowCallRoutes.PATH)
                    ? SlowCallRoutes.route(head, lane)
                    : admin.route(path, head, access);
        }
        if (path.startsWith(TableRoutes.PATH)) {
            return table(path, head);
        }
        if (path.startsWith(CONSOLE)) {
            return head.get((_, done) -> reports.consoleFile(path.substring(CONSOLE.length()), done));
        }
        return switch (path) {
            case "/", "/console" -> head.get((_, done) -> done.accept(Reply.redirect("." + CONSOLE)));
            case "/v1/survey" -> survey(head);
            case "/v1/openapi.json" -> openApi(head);
            case "/v1/ready" -> head.get((_, done) -> readiness(done));
            case "/v1/nodes" -> nodes(head);
            case KeyReport.PATH -> keys(head);
            case "/metrics" -> metrics(head);
            default -> throw notFound(path);
        };
    }

    static Refusal notFound(String path) {
        return new Refusal(
                Code.NOT_FOUND,
                "there is nothing at " + path + ". A call is a POST to " + READ + "SERVICE/METHOD or " + UPDATE
                        + "SERVICE/METHOD");
    }

    /** A follower's request waits for changes, which may be from after its key's end. */
    private Route table(String path, Head head) {
        Principal who = access.principal(head.headers());
        Route route = TableRoutes.route(path, head, access.caller(head.headers()), replica);
        return route.handledBy((body, done) ->
                route.handler().handle(body, reply -> done.accept(Objects.requireNonNullElse(who.refusal(), reply))));
    }

    private void readiness(Consumer<Reply> done) {
        if (access.isVouchedFor()) {
            reports.readiness(done);
        } else {
            done.accept(Reply.failure(Code.UNAVAILABLE, "this node takes no key yet; see `stillframe status`"));
        }
    }

    private Route nodes(Head head) {
        ClientKey caller = access.caller(head.headers());
        return head.get((_, done) -> reports.nodes(access.cluster(), caller, done));
    }

    private Route keys(Head head) {
        boolean admin = access.isAdmin(head.headers());
        return head.get((_, done) -> reports.keys(access, admin, done));
    }

    private Route metrics(Head head) {
        ClientKey caller = access.caller(head.headers());
        return head.get((_, done) -> reports.metrics(caller, done));
    }

    private Route survey(Head head) {
        access.requireAdminUnlessKeyless(head.headers());
        boolean admin = access.caller(head.headers()).admin();
        boolean withReports = head.parameter("calls", 0, 1, 0) == 1;
        if (withReports) {
            access.requireAdmin(head.headers());
        }
        return head.get((_, done) -> reports.survey(admin, withReports, done));
    }

    private Route openApi(Head head) {
        ClientKey caller = access.caller(head.headers());
        return head.get((_, done) -> reports.openApi(caller, access.needsKeys(), done));
    }
}
