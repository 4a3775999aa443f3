package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.users.UserToken;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Who makes a call: a program that holds a key, or one of a key's end users. Any thread may use it. */
public final class Principal {
    private final ClientKey key;
    private final @Nullable UserToken user;
    private final Predicate<ClientKey> isAccepted;

    Principal(ClientKey key, @Nullable UserToken user, Predicate<ClientKey> isAccepted) {
        this.key = key;
        this.user = user;
        this.isAccepted = isAccepted;
    }

    public ClientKey key() {
        return key;
    }

    /** What its updates and commands carry to their leader. */
    long mark() {
        return user == null && key.sha256().length == 0 ? KnownKeys.KEYLESS : key.mark();
    }

    public boolean isUser() {
        return user != null;
    }

    /** What a request names as its caller. */
    public String caller() {
        return user == null ? key.name() : user.caller();
    }

    /** Why it may call no longer, or null. */
    public @Nullable Failure ended() {
        if (user != null) {
            return user.ended();
        }
        return isAccepted.test(key)
                ? null
                : new Failure(Code.UNAUTHORIZED, "the key '" + key.name() + "' has been revoked or changed");
    }

    /** Whether its key has ended. A token that has merely expired has not. */
    boolean isRevoked() {
        return user == null ? !isAccepted.test(key) : user.isRevoked();
    }

    /** Why it has {@link #ended}, as a reply. */
    @Nullable
    Reply refusal() {
        Failure ended = ended();
        return ended == null ? null : Reply.failure(401, ended.code(), ended.message());
    }

    /** Counts all of these calls against a user's rate, or none and gives a refusal. */
    public @Nullable Failure admit(int calls) {
        return user == null ? null : user.admit(calls);
    }

    @Nullable
    Failure admitSettling() {
        return user == null ? null : user.admitSettling();
    }

    /** Counts one of a user's watches until {@link #closeWatch}, unless it gives a refusal. */
    public @Nullable Failure openWatch() {
        return user == null ? null : user.openWatch();
    }

    public void closeWatch() {
        if (user != null) {
            user.closeWatch();
        }
    }
}
