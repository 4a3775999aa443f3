package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.KeyAgreement;
import dev.stillframe.cluster.KeyReport;
import dev.stillframe.cluster.Member;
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
    private final ClusterConfig config;
    private final Member self;
    private final byte[] foundingSecret;
    private @Nullable Map<String, Preparation> prepared;
    private boolean told;

    public WaitingRoutes(Access access, ClusterConfig config, Member self, byte[] foundingSecret) {
        this.access = access;
        this.config = config;
        this.self = self;
        this.foundingSecret = foundingSecret;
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
        String name = held.matches() ? held.group(1) : self.id();
        return switch (held.matches() ? held.group(2) : head.path()) {
            case "/v1/health" -> head.get((_, done) -> done.accept(Reply.OK));
            case "/v1/admin/status" -> {
                ClientKey key = access.adminByOwnRecord(head.headers());
                yield head.get((_, done) -> done.accept(Reply.json(statusOf(name, key))));
            }
            case Preparation.GO_ON -> {
                requireConfirmedAdmin(head);
                yield head.post(Route.withNoBody((_, done) -> {
                    told = true;
                    done.accept(Reply.OK);
                }));
            }
            default ->
                throw new Refusal(
                        Code.UNAVAILABLE, self.id() + " serves nothing until `stillframe upgrade` has finished");
        };
    }

    /** Going on cannot be undone, and this node's own record of revocations may be old. */
    private void requireConfirmedAdmin(Head head) {
        long agreement = KeyAgreement.of(config, access.adminByOwnRecord(head.headers()), foundingSecret);
        if (head.parameter(KeyAgreement.NAME, Long.MIN_VALUE, Long.MAX_VALUE, ~agreement) != agreement) {
            access.requireAdmin(head.headers());
        }
    }

    private String statusOf(String name, ClientKey key) {
        return Preparation.status(
                name,
                config.topology().epoch(),
                KeyAgreement.shareOf(self, key, foundingSecret),
                KeyReport.entriesOf(access.keys()),
                prepared == null ? null : prepared.getOrDefault(name, Preparation.EMPTY));
    }
}
