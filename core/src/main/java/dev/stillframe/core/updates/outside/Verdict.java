package dev.stillframe.core.updates.outside;

import dev.stillframe.core.across.outside.ReplyBody;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.host.OutsideReply;
import java.util.Set;

/** What one try's reply means for its call. A callback is told that a call had no effect only if none of its tries can have had one. */
sealed interface Verdict {
    record Succeeded(String body) implements Verdict {}

    record Failed(Failure failure, String problem) implements Verdict {}

    record TryAgain(boolean inDoubt, String problem, long leastWaitMs) implements Verdict {}

    /** The endpoint has not looked at the request yet. */
    Set<Integer> NOT_NOW = Set.of(408, 425, 429);

    /** {@code inDoubt} says whether an earlier try may have taken effect. */
    static Verdict of(OutsideReply reply, boolean inDoubt) {
        return switch (reply) {
            case OutsideReply.Unanswered(String reason) -> new TryAgain(true, reason, 0);
            case OutsideReply.Unsent(String reason) -> new TryAgain(inDoubt, reason, 0);
            case OutsideReply.Forbidden(String reason) -> ended(Code.BAD_REQUEST, inDoubt, reason);
            case OutsideReply.Answered answered -> ofAnswer(answered, inDoubt);
        };
    }

    /** The reply with no more of its body than a callback can be given. */
    static OutsideReply fitted(OutsideReply reply, long roomBytes) {
        if (reply instanceof OutsideReply.Answered(int status, String body, boolean _, long retryAfterMs)
                && ReplyBody.of(body).size() > roomBytes) {
            // No char takes more than three bytes.
            int chars = Math.clamp(roomBytes / 3, 0, body.length());
            return new OutsideReply.Answered(status, body.substring(0, chars), false, retryAfterMs);
        }
        return reply;
    }

    static Failed ended(Code unlessInDoubt, boolean inDoubt, String problem) {
        return new Failed(
                inDoubt
                        ? new Failure(Code.OUTCOME_UNKNOWN, "it may have taken effect: " + problem)
                        : new Failure(unlessInDoubt, problem),
                problem);
    }

    private static Verdict ofAnswer(OutsideReply.Answered reply, boolean inDoubt) {
        int status = reply.status();
        String problem = "the endpoint answered " + status;
        if (status / 100 == 2) {
            return reply.whole()
                    ? new Succeeded(reply.body())
                    : ended(
                            Code.OUTCOME_UNKNOWN,
                            true,
                            problem + ", but its reply is too long, or cannot be read as text");
        }
        if (status / 100 == 3) {
            // A server may redirect to the result of what it has done.
            return ended(Code.OUTCOME_UNKNOWN, true, problem + ", and no redirect is followed");
        }
        // A provider answers 409 while it still works on an earlier try.
        if (status / 100 != 4 || NOT_NOW.contains(status) || (status == 409 && inDoubt)) {
            return new TryAgain(inDoubt || !NOT_NOW.contains(status), problem, reply.retryAfterMs());
        }
        // Any refusal may come from a gateway, which knows nothing of the earlier try.
        return inDoubt
                ? ended(Code.OUTCOME_UNKNOWN, true, problem + ", after a try whose outcome is unknown")
                : new Failed(Failure.rejected(Integer.toString(status), reply.body()), problem);
    }
}
