package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.reads.read.Intake;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.MisleadingRange;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.call.WrongShard;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.updates.submit.Submissions;
import dev.stillframe.server.http.Particulars;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.lane.HttpLane;
import dev.stillframe.server.lane.MethodStats;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the head of a read or an update into a {@link Request}. */
final class CallRoute {
    private static final AsciiString CONSISTENCY = AsciiString.cached("Stillframe-Consistency");
    private static final AsciiString PROOF = AsciiString.cached("Stillframe-Proof");
    private static final AsciiString TRACE = AsciiString.cached("Stillframe-Trace");
    static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");

    private static final String CACHE_CONTROL = "cache-control";
    static final Map<String, String> NO_STORE = Map.of(CACHE_CONTROL, "no-store");

    /** Updates mostly wait for their block, and a node has room for eight times as many. */
    private static final int UPDATES_SIDE_BY_SIDE = 256;

    /** Made once, since an overloaded node sends little else. */
    private static final Reply TOO_BUSY = Reply.of(Intake.TOO_BUSY);

    private final Access access;
    private final ReplicaGuard replica;
    private final FailureLog failures;
    private final Supplier<Catalog> likelyCatalog;
    private final HttpLane lane;
    private final Crossing crossing;

    /** For an update that would only join those which are gathering there for their tick. */
    private final Crossing unhurried;

    private final Limits limits;
    private final int maxBodyBytes;
    private final String bodyLimit;

    CallRoute(Shared shared, HttpLane lane, Crossing crossing) {
        Limits limits = shared.limits;
        this.access = shared.access;
        this.replica = shared.replica;
        this.failures = shared.failures;
        this.likelyCatalog = shared.likelyCatalog;
        this.lane = lane;
        this.crossing = crossing;
        this.unhurried = new Crossing(lane, shared.replicaThread::executeSoon);
        this.limits = limits;
        this.maxBodyBytes = (int) limits.get(Limit.VALUE_BYTES);
        this.bodyLimit = limits.describe(Limit.VALUE_BYTES);
    }

    /** What a request asks for. A check is answered as soon as the key is known to have the right to the update. */
    enum Kind {
        READ,
        UPDATE,
        SETTLE,
        CHECK
    }

    record Target(String service, String method) {
        static Target of(String target) {
            int slash = target.indexOf('/');
            if (slash <= 0 || slash == target.length() - 1 || target.indexOf('/', slash + 1) >= 0) {
                throw new Refusal(
                        Code.NOT_FOUND,
                        "a call's path is /v1/read/SERVICE/METHOD or /v1/update/SERVICE/METHOD, and a watch's is /v1/watch/SERVICE/METHOD");
            }
            return new Target(decode(target.substring(0, slash)), decode(target.substring(slash + 1)));
        }
    }

    /** What a head says, apart from its {@link Particulars}. */
    private record Form(
            Kind kind,
            String service,
            String method,
            Consistency consistency,
            boolean proof,
            boolean trace,
            Principal who,
            long keyMark,
            @Nullable TraceContext context,
            MethodStats stats) {}

    /** {@code target} is the end of the path: the service, a slash and the method. */
    Route route(Kind kind, String target, Head head) {
        BooleanSupplier sameKeys = access.watchKeys();
        Principal who = access.principal(head.headers());
        boolean update = kind != Kind.READ;
        Target named = Target.of(target);
        var particulars = new Particulars(
                head.header(Particulars.TOKEN),
                head.header(Particulars.DEADLINE),
                update ? head.header(Particulars.IDEMPOTENCY_KEY) : null,
                update ? head.header(Particulars.CALL) : null);
        Consistency consistency = update ? consistency(head.header(CONSISTENCY)) : consistencyOfRead(head);
        boolean proof = flag(head, PROOF);
        boolean trace = flag(head, TRACE);
        if (who.isUser() && (proof || trace || consistency == Consistency.REPLICATED)) {
            throw Access.forbidden("an end user may not ask for a proof, a trace or a replicated read");
        }
        authorize(who.key(), update, proof, trace);
        // Every update is fresh, so it may ask for that.
        if (update && (proof || consistency == Consistency.REPLICATED)) {
            throw bad(proof ? PROOF : CONSISTENCY, (proof ? "" : "replicated ") + "is for reads only");
        }
        var form = new Form(
                kind,
                named.service(),
                named.method(),
                consistency,
                proof,
                trace,
                who,
                update ? who.mark() : KeyRights.NO_MARK,
                context(head.headers(), trace),
                access.isRehearsal(who)
                        ? lane.stats().rehearsed()
                        : lane.stats().methods());
        Route route = route(form, particulars);
        // Each call of a trace has a span of its own.
        return form.context() != null
                ? route
                : route.repeatedBy(others -> sameKeys.getAsBoolean() && !(who.isUser() && who.ended() != null)
                        ? routeUnlessRefused(form, others)
                        : null);
    }

    private @Nullable Route routeUnlessRefused(Form form, Particulars particulars) {
        try {
            return route(form, particulars);
        } catch (Refusal _) {
            return null;
        }
    }

    private Route route(Form form, Particulars particulars) {
        boolean update = form.kind() != Kind.READ;
        String token = particulars.token();
        int deadlineMs = deadlineMs(particulars.deadline());
        boolean waitsForBlock = update && form.kind() != Kind.CHECK;
        Route.Handler handler = (argument, done) -> submitIfAllowed(
                form,
                new Request(
                        update,
                        form.service(),
                        form.method(),
                        argument,
                        token == null || token.isEmpty() ? null : token,
                        deadlineMs,
                        form.consistency(),
                        update ? particulars.idempotencyKey() : null,
                        form.proof(),
                        form.trace(),
                        form.who().caller(),
                        form.who().key().admin(),
                        form.context() == null ? null : form.context().header(),
                        update ? particulars.callId() : null,
                        form.kind() == Kind.SETTLE,
                        !form.who().key().mayCall(form.service())),
                done);
        return new Route(maxBodyBytes, bodyLimit, handler, waitsForBlock ? UPDATES_SIDE_BY_SIDE : Route.FEW, !update);
    }

    private void submitIfAllowed(Form form, Request request, Consumer<Reply> done) {
        Reply refused = refusalOfCaller(form);
        if (refused != null) {
            done.accept(refused);
            return;
        }
        ClientKey caller = form.who().key();
        Runnable allowed = form.kind() == Kind.CHECK ? () -> done.accept(Reply.OK) : () -> submit(request, form, done);
        if (caller.mayCall(form.service())) {
            allowed.run();
        } else {
            crossing.<Optional<Reply>>ask(
                    answer -> replica.run(it ->
                            answer.accept(Optional.ofNullable(Access.refusalOf(caller, form.service(), it::catalog)))),
                    refusal -> refusal.map(reply -> form.kind() == Kind.SETTLE ? Access.forSettling(reply) : reply)
                            .ifPresentOrElse(done, allowed));
        }
    }

    /** The key or token is looked at again, since a body may come long after its head. */
    private static @Nullable Reply refusalOfCaller(Form form) {
        Reply reply = form.who().refusal();
        if (reply != null) {
            return form.kind() == Kind.SETTLE ? Access.forSettling(reply) : reply;
        }
        Failure excess = switch (form.kind()) {
            case READ, UPDATE -> form.who().admit(1);
            case SETTLE, CHECK -> form.who().admitSettling();
        };
        return excess == null ? null : Reply.of(excess);
    }

    private void submit(Request request, Form form, Consumer<Reply> done) {
        Principal who = form.who();
        long arrivedNanos = System.nanoTime();
        Consumer<Response> answered = response -> {
            long nowNanos = System.nanoTime();
            if (!(response instanceof Failure failure && failure.code() == Code.OVERLOADED)) {
                lane.stats().answered(request.update(), nowNanos - arrivedNanos);
            }
            form.stats().note(request, response, likelyCatalog.get(), arrivedNanos, nowNanos);
            // A read may have waited for the very peer that told of its key's end.
            Reply revoked = !request.update() && who.isRevoked() ? who.refusal() : null;
            done.accept(revoked != null ? revoked : reply(request, who, form.context(), response));
        };
        if (request.update()) {
            lane.parse(
                    request,
                    parsed -> (parsed != null && Submissions.mayAlwaysGather(request, limits) ? unhurried : crossing)
                            .ask(
                                    answer -> replica.run(it -> it.submit(request, parsed, form.keyMark(), answer)),
                                    answered));
        } else {
            lane.read(request, answered);
        }
    }

    private Reply reply(Request request, Principal who, @Nullable TraceContext context, Response response) {
        if (response instanceof Failure failure) {
            // A rehearsal has some of its reads refused on purpose.
            failures.note(request, access.isRehearsal(who) ? null : context, failure);
            Catalog catalog = likelyCatalog.get();
            String service = catalog.serviceNameOf(request.service());
            if (catalog.service(service) != null) {
                lane.stats().failed(service, failure.code());
            }
        }
        Reply reply = response.equals(Intake.TOO_BUSY) ? TOO_BUSY : Reply.of(shownTo(who.key(), request, response));
        // Only what came from the state is repeated, so its token and its key have been found to be well formed.
        if (!(response instanceof Failure failure && failure.position() == null)) {
            reply = reply.withHeaders(Map.of(Obeyed.HEADER, Obeyed.of(request)));
        }
        if (context != null) {
            // A read's answer has its trace already, where a proof can cover it.
            boolean lacksTrace = request.trace() && (request.update() || response instanceof Failure);
            reply = lacksTrace ? reply.withTrace(response.trace()) : reply;
            return Route.adding(Map.of(TRACEPARENT.toString(), context.header(), CACHE_CONTROL, "no-store"), reply);
        }
        // A cache that is set to keep posts would acknowledge an update that never ran.
        return request.update() || request.consistency() != Consistency.FRAME ? Route.adding(NO_STORE, reply) : reply;
    }

    /** An exception's message can quote any row that the call read, so it takes the same right as a proof. */
    static Response shownTo(ClientKey caller, Request request, Response response) {
        if (response instanceof Failure failure
                && failure.code() == Code.SERVICE_ERROR
                && !caller.mayAskForProofs()
                && !MisleadingRange.isIt(failure)) {
            String summary = WrongShard.summaryOf(failure);
            String shown = summary != null
                    ? summary + " The node's log has the detail"
                    : request.service() + "." + request.method()
                            + " met a bug in a service. The node's log has the exception";
            return new Failure(
                    Code.SERVICE_ERROR, shown + ", and a key made with --proofs is shown it", failure.position());
        }
        if (response instanceof Failure failure && Arguments.isOfAnotherRelease(failure) && !caller.mayAskForProofs()) {
            return new Failure(
                    failure.code(),
                    "a value comes from another release, since a version is being deployed",
                    failure.position());
        }
        return response;
    }

    /** As the standard asks, a header that is malformed or repeated counts as none, and never fails the call. */
    static @Nullable TraceContext context(HttpHeaders headers, boolean trace) {
        TraceContext continued =
                headers.contains(TRACEPARENT) && headers.getAll(TRACEPARENT).size() == 1
                        ? TraceContext.childOf(headers.get(TRACEPARENT))
                        : null;
        return continued == null && trace ? TraceContext.start() : continued;
    }

    private static void authorize(ClientKey caller, boolean update, boolean proof, boolean trace) {
        if (update && !caller.mayUpdate()) {
            throw Access.forbidden("the key '" + caller.name() + "' is for reads only");
        }
        if (proof && !caller.mayAskForProofs()) {
            throw Access.forbidden("the key '" + caller.name() + "' has no right to ask for proofs");
        }
        if (trace && !caller.mayAskForProofs()) {
            throw Access.forbidden(
                    "the key '" + caller.name()
                            + "' has no right to ask for traces, which show what a method called. A key made with --proofs has");
        }
    }

    private static String decode(String segment) {
        try {
            return QueryStringDecoder.decodeComponent(segment);
        } catch (IllegalArgumentException _) {
            throw new Refusal(Code.BAD_REQUEST, "the path has a malformed percent escape");
        }
    }

    static int deadlineMs(@Nullable String text) {
        if (text == null) {
            return 0;
        }
        return (int) Head.number(Particulars.DEADLINE.toString(), text, 1, Integer.MAX_VALUE);
    }

    /** Whether a watch's first answer must be fresh. It refuses what only a single read may ask for. */
    static boolean isFreshWatch(Head head) {
        Consistency consistency = consistency(head.header(CONSISTENCY));
        if (consistency == Consistency.REPLICATED || flag(head, PROOF) || flag(head, TRACE)) {
            throw new Refusal(
                    Code.BAD_REQUEST, "a watch cannot be replicated, proved or traced: use /v1/read for that");
        }
        return consistency == Consistency.FRESH;
    }

    /** No answer shows that a proxy has dropped the header, so the clients also ask for a fresh read in the query. */
    private static Consistency consistencyOfRead(Head head) {
        Consistency named = consistency(head.header(CONSISTENCY));
        return head.parameter("fresh", 1, 1, 0) == 1 && named == Consistency.FRAME ? Consistency.FRESH : named;
    }

    private static Consistency consistency(@Nullable String text) {
        return switch (text == null ? "frame" : text.toLowerCase(Locale.ROOT)) {
            case "frame" -> Consistency.FRAME;
            case "fresh" -> Consistency.FRESH;
            case "replicated" -> Consistency.REPLICATED;
            default -> throw bad(CONSISTENCY, "must be frame, fresh or replicated, not '" + text + "'");
        };
    }

    private static boolean flag(Head head, AsciiString name) {
        String text = head.header(name);
        if (text != null && !text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw bad(name, "must be true or false, not '" + text + "'");
        }
        return Boolean.parseBoolean(text);
    }

    private static Refusal bad(AsciiString header, String rule) {
        return new Refusal(Code.BAD_REQUEST, header + " " + rule);
    }
}
