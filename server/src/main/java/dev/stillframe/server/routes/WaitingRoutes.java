package dev.stillframe.server.routes;

import dev.stillframe.cluster.Preparation;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** All that a node serves until it has gone on: its health, its status, and the word to go on. One thread owns it. */
public final class WaitingRoutes implements Function<HttpRequest, Route> {
    private final Access access;
    private final String id;
    private final long epoch;
    private @Nullable Map<String, Preparation> prepared;
    private boolean told;

    public WaitingRoutes(Access access, String id, long epoch) {
        this.access = access;
        this.id = id;
        this.epoch = epoch;
    }

    /** A replica that is not named is empty. */
    public void prepared(Map<String, Preparation> byReplica) {
        prepared = byReplica;
    }

    public boolean wasToldToGoOn() {
        return told;
    }

    @Override
    public Route apply(HttpRequest request) {
        access.refuseOtherOrigins(request.headers());
        access.refuseOtherClusters(request.headers());
        return Head.route(request, this::route);
    }

    private Route route(Head head) {
        Matcher held = ReplicaRoutes.PATH.matcher(head.path());
        String name = held.matches() ? held.group(1) : id;
        return switch (held.matches() ? held.group(2) : head.path()) {
            case "/v1/health" -> head.get((_, done) -> done.accept(Reply.OK));
            case "/v1/admin/status" -> {
                access.requireAdmin(head.headers());
                yield head.get((_, done) -> done.accept(Reply.json(statusOf(name))));
            }
            case Preparation.GO_ON -> {
                access.requireAdmin(head.headers());
                yield head.post(Route.withNoBody((_, done) -> {
                    told = true;
                    done.accept(Reply.OK);
                }));
            }
            default ->
                throw new Refusal(Code.UNAVAILABLE, id + " serves nothing until `stillframe upgrade` has finished");
        };
    }

    private String statusOf(String name) {
        return Preparation.status(
                name, epoch, prepared == null ? null : prepared.getOrDefault(name, Preparation.EMPTY));
    }
}
