package dev.stillframe.client;

import java.net.http.HttpRequest;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * What came back for a request.
 *
 * @param isVerdict a node says so of every refusal. Any other failure may be a gateway's, made after the node had acted
 * @param direct whether a node took the request's ticket, so that no other try of it can run
 * @param mismatch what it comes to instead, if it says that it answers some other request
 * @param unconfirmed what it comes to instead, if it is from the state and yet does not say which request it answers
 */
record Reply(
        int status,
        String body,
        boolean isVerdict,
        boolean direct,
        @Nullable Attempt mismatch,
        @Nullable Attempt unconfirmed) {
    static final int MOST_BYTES = 256 << 20;

    private static final int MISDIRECTED = 421;

    static Reply to(HttpRequest request, HttpResponse head, String body, boolean direct) {
        Header obeyed = head.getFirstHeader("Stillframe-Obeyed");
        return new Reply(
                head.getCode(),
                body,
                head.containsHeader("Stillframe-Verdict"),
                direct,
                obeyed == null ? null : ReplyChecks.mismatch(request.headers(), obeyed.getValue()),
                obeyed == null ? ReplyChecks.unconfirmed(request.headers()) : null);
    }

    /** A node gives no next ticket either for a head that it cannot read, such as one that is too long. */
    boolean mayShowAProxy() {
        return !isVerdict || status == MISDIRECTED;
    }
}
