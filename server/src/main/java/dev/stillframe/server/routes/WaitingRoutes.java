package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.KeyAgreement;
import dev.stillframe.cluster.KeyReport;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.OperatorProof;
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
                boolean confirmed = isConfirmed(head, key);
                yield head.get((_, done) -> done.accept(Reply.json(statusOf(name, key, confirmed))));
            }
            case Preparation.GO_ON -> {
                if (!isConfirmed(head, access.adminByOwnRecord(head.headers()))) {
                    throw new Refusal(Code.UNAUTHORIZED, OperatorProof.NEEDED);
                }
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

    /** This node's own record of revocations may be old, so it needs every node's word for a key, or an operator's proof. */
    private boolean isConfirmed(Head head, ClientKey key) {
        long agreement = KeyAgreement.of(config, key, foundingSecret);
        return head.parameter(KeyAgreement.NAME, Long.MIN_VALUE, Long.MAX_VALUE, ~agreement) == agreement
                || access.isAdmin(head.headers());
    }

    private String statusOf(String name, ClientKey key, boolean confirmed) {
        long epoch = config.topology().epoch();
        long share = KeyAgreement.shareOf(self, key, foundingSecret);
        return confirmed
                ? Preparation.status(
                        name,
                        epoch,
                        share,
                        KeyReport.entriesOf(access.keys()),
                        config.limits(),
                        prepared == null ? null : prepared.getOrDefault(name, Preparation.EMPTY))
                : Preparation.bareStatus(name, epoch, share, prepared != null);
    }
}
