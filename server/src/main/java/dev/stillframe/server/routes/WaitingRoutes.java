package dev.stillframe.server.routes;

import dev.stillframe.cluster.Preparation;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import io.netty.handler.codec.http.HttpRequest;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** All that a node serves until it has gone on: its health, its status, and the word to go on. One thread owns it. */
public final class WaitingRoutes implements Function<HttpRequest, Route> {
    private final Access access;
    private final String id;
    private final long epoch;
    private @Nullable Preparation prepared;
    private boolean told;

    public WaitingRoutes(Access access, String id, long epoch) {
        this.access = access;
        this.id = id;
        this.epoch = epoch;
    }

    public void prepared(Preparation preparation) {
        prepared = preparation;
    }

    public boolean wasToldToGoOn() {
        return told;
    }

    @Override
    public Route apply(HttpRequest head) {
        access.refuseOtherOrigins(head.headers());
        access.refuseOtherClusters(head.headers());
        return switch (head.uri()) {
            case "/v1/health" -> Heads.get(head, (_, done) -> done.accept(Reply.OK));
            case "/v1/admin/status" -> {
                access.requireAdmin(head.headers());
                yield Heads.get(head, (_, done) -> done.accept(Reply.json(Preparation.status(id, epoch, prepared))));
            }
            case Preparation.GO_ON -> {
                access.requireAdmin(head.headers());
                yield Heads.post(head, Route.withSmallBody((_, done) -> {
                    told = true;
                    done.accept(Reply.OK);
                }));
            }
            default ->
                throw new Refusal(Code.UNAVAILABLE, id + " serves nothing until `stillframe upgrade` has finished");
        };
    }
}
