package dev.stillframe.server.http;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Turns a request down on sight of its head, so that its body is never kept. */
public final class Refusal extends RuntimeException {
    private final transient Reply reply;

    public Refusal(int status, Code code, String message) {
        this(ClusterException.withoutKeys(message), Reply.failure(status, code, ClusterException.withoutKeys(message)));
    }

    private Refusal(String message, Reply reply) {
        super(message, null, false, false);
        this.reply = reply;
    }

    Refusal(Reply reply) {
        this("status " + reply.status(), reply);
    }

    public Refusal(Code code, String message) {
        this(Reply.statusOf(code), code, message);
    }

    public Refusal(Failure failure) {
        this(failure.message(), Reply.of(failure));
    }

    /** {@code allowed} lists the methods that the path takes, with commas between them. */
    public static Refusal wrongMethod(String allowed, String message) {
        return new Refusal(
                message, Reply.failure(405, Code.BAD_REQUEST, message).withHeaders(Map.of("allow", allowed)));
    }

    /** The same refusal in other words. */
    public Refusal reworded(UnaryOperator<Reply> change) {
        return new Refusal(Objects.requireNonNull(getMessage()), change.apply(reply));
    }

    /** The same refusal, with these headers beside its own. */
    public Refusal withHeaders(Map<String, String> more) {
        return reworded(it -> Route.adding(more, it));
    }

    public Reply reply() {
        return reply;
    }
}
