package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.lane.HttpLane;
import io.netty.handler.codec.http.HttpRequest;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node's {@link Routes}, and under {@code /replicas/NAME} those that concern one replica that it holds. */
public final class ReplicaRoutes implements Function<HttpRequest, Route> {
    private static final String PREFIX = "/replicas/";
    static final Pattern PATH = Pattern.compile(PREFIX + "([a-z0-9-]+)(/.*)");
    private static final Pattern OF_REPLICA = Pattern.compile("/(v1/admin/|v1/ready|metrics).*");

    private final Routes own;
    private final Access access;
    private final HttpLane lane;
    private final Function<String, @Nullable Shared> held;

    /** {@code held} gives null for a replica that is not running here. */
    public ReplicaRoutes(Shared own, Function<String, @Nullable Shared> held, HttpLane lane) {
        this.own = new Routes(own, lane);
        this.access = own.access;
        this.lane = lane;
        this.held = held;
    }

    @Override
    public Route apply(HttpRequest head) {
        return CrossOrigin.around(this::route, head, access);
    }

    private Route route(HttpRequest head) {
        if (!head.uri().startsWith(PREFIX)) {
            return own.apply(head);
        }
        Matcher path = PATH.matcher(head.uri());
        if (!path.matches()) {
            throw Routes.notFound(head.uri());
        }
        head.setUri(path.group(2));
        if (!OF_REPLICA.matcher(head.uri()).matches()) {
            return own.apply(head);
        }
        Shared replica = held.apply(path.group(1));
        if (replica == null) {
            throw new Refusal(
                    Code.UNAVAILABLE,
                    path.group(1) + " is not running on this node. If the node should hold it, its log says why");
        }
        return new Routes(replica, lane).apply(head);
    }
}
