package dev.stillframe.testkit;

import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import java.time.Duration;
import java.util.Map;

/** Plays an endpoint in a test. It is asked at every try of every call. */
@FunctionalInterface
public interface StandIn {
    Reply answer(Call call);

    /**
     * @param target the path, or a customer's URL
     * @param customer empty unless it is a webhook
     * @param headers those that the service has set, with names in small letters
     */
    record Call(
            String method,
            String target,
            String customer,
            Map<String, String> headers,
            String body,
            String idempotencyKey) {
        static Call of(OutsideRequest sent) {
            return new Call(
                    sent.method(), sent.target(), sent.customer(), sent.headers(), sent.body(), sent.idempotencyKey());
        }
    }

    /** How one try ends. */
    final class Reply {
        final OutsideReply reply;

        private Reply(OutsideReply reply) {
            this.reply = reply;
        }

        public static Reply ok(String body) {
            return status(200, body);
        }

        public static Reply status(int status, String body) {
            return new Reply(new OutsideReply.Answered(status, body));
        }

        /** A 429 with {@code Retry-After}. */
        public static Reply retryAfter(Duration wait) {
            return new Reply(new OutsideReply.Answered(429, "", true, wait.toMillis()));
        }

        /** The request has arrived, and no reply comes. */
        public static Reply timeout() {
            return new Reply(new OutsideReply.Unanswered("no reply came in time"));
        }

        /** The request cannot have arrived. */
        public static Reply unreachable() {
            return new Reply(new OutsideReply.Unsent("no connection could be made"));
        }
    }
}
