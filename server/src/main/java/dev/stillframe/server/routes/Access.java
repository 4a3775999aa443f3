package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.KeyReport;
import dev.stillframe.cluster.OperatorProof;
import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.http.Refusal;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.site.OriginGuard;
import dev.stillframe.server.users.UserToken;
import dev.stillframe.server.users.Users;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides who is calling. */
public final class Access {
    private static final String BEARER = "Bearer ";
    static final AsciiString CLUSTER = AsciiString.cached("Stillframe-Cluster");
    static final AsciiString OPERATOR = AsciiString.cached(OperatorProof.HEADER);

    /** Whoever can reach a keyless cluster may call what its services expose, and sees no more than they answer. */
    private static final ClientKey ANONYMOUS =
            new ClientKey(Request.ANONYMOUS, new byte[0], false, false, false, List.of());

    /** The key with which the node rehearses. It never leaves the process, and is for reads and their traces only. */
    private final String ownKey = UUID.randomUUID() + "-" + UUID.randomUUID();

    private final ClientKey own = new ClientKey("rehearsal", ClientKey.hash(ownKey), false, true, true, List.of());
    private final String cluster;
    private final boolean tls;
    private final OriginGuard origins = new OriginGuard();
    private final OpenChanges changes = new OpenChanges();
    private final Consumer<Failure> count;
    private volatile List<ClientKey> keys = List.of();
    private volatile List<String> problems = List.of();
    private volatile BooleanSupplier recorded = () -> true;

    private final BooleanSupplier vouched;
    private final Supplier<Secrets> secrets;

    /** Once it is false, it stays so. */
    private volatile boolean keyless;

    /** Null until a key is for users, so that other clusters load none of their libraries. */
    private volatile @Nullable Users users;

    /**
     * @param count hears of each call that a user's limits refuse
     * @param vouched whether the node knows which keys are revoked. Once it is true, it must stay so
     */
    public Access(
            ClusterConfig config,
            String cluster,
            Consumer<Failure> count,
            BooleanSupplier vouched,
            Supplier<Secrets> secrets) {
        this.vouched = vouched;
        this.secrets = secrets;
        this.count = count;
        this.cluster = cluster;
        this.tls = config.tls();
        this.keyless = true;
        replaceKeys(config.clientKeys(), config.needsKeys());
    }

    /** Any thread may call this. */
    public synchronized void replaceKeys(List<ClientKey> changed, boolean needed) {
        boolean hasUsers = changed.stream().anyMatch(key -> key.users() != null);
        if (hasUsers && !needed) {
            throw new IllegalStateException("a user who left their token out would count as a program");
        }
        keyless = keyless && !needed;
        if (users == null && hasUsers) {
            users = new Users(count);
        }
        if (users != null) {
            users.replaceKeys(changed);
        }
        keys = changed;
    }

    List<ClientKey> keys() {
        return keys;
    }

    /** Tells from now on whether the keys are still those of this moment. */
    @SuppressWarnings(
            "ReferenceEquality") // It is asked for each call, and a list that is merely equal costs only one more
    // check.
    BooleanSupplier watchKeys() {
        List<ClientKey> present = keys;
        return () -> keys == present;
    }

    /** Why the node has not taken the keys in its files. An empty text is no problem. Any thread may call this. */
    public void noteProblems(String... found) {
        problems = Stream.of(found).filter(problem -> !problem.isEmpty()).toList();
    }

    /** {@code durable} must turn false before a revocation changes the keys, and stay so until it is on disk. */
    public void confirmRevocationsWhen(BooleanSupplier durable) {
        recorded = durable;
    }

    KeyReport report(ClusterConfig config, String id) {
        var all = new ArrayList<>(problems);
        if (!vouched.getAsBoolean()) {
            all.add(OperatorProof.NEEDED);
        }
        if (users != null) {
            all.addAll(users.problems());
        }
        KeyReport report = KeyReport.of(config.member(id), config.topology().epoch(), needsKeys(), keys, all);
        return report.pending(!recorded.getAsBoolean(), changes.includeRevokedKey());
    }

    OpenChanges changes() {
        return changes;
    }

    boolean needsKeys() {
        return !keyless;
    }

    boolean isAdmin(HttpHeaders headers) {
        try {
            return caller(headers).admin();
        } catch (Refusal _) {
            return false;
        }
    }

    public String ownKey() {
        return ownKey;
    }

    String cluster() {
        return cluster;
    }

    /** A client may have this address from the list of another cluster, whose node is down. It then tries the next. */
    void refuseOtherClusters(HttpHeaders headers) {
        String meant = headers.get(CLUSTER);
        if (meant != null && !meant.equals(cluster)) {
            throw new Refusal(Code.UNAVAILABLE, "this node is of another cluster than the one that listed its address");
        }
    }

    /** The headers that let the page which sent a request read its reply. There are none unless a key lists its origin. */
    Map<String, String> crossOrigin(HttpHeaders headers) {
        return isFromListedPage(headers) ? CrossOrigin.headersFor(headers.get(HttpHeaderNames.ORIGIN)) : Map.of();
    }

    private boolean isFromListedPage(HttpHeaders headers) {
        return users != null
                && headers.contains(HttpHeaderNames.ORIGIN)
                && users.knowsOrigin(headers.get(HttpHeaderNames.ORIGIN));
    }

    /** A listed page passes here, and {@link #principal} then lets it in only as a user. */
    void refuseOtherOrigins(HttpHeaders headers) {
        String objection = keyless
                ? origins.objection(
                        headers.get(HttpHeaderNames.HOST),
                        isFromListedPage(headers) ? null : headers.get(HttpHeaderNames.ORIGIN))
                : null;
        if (objection != null) {
            throw forbidden(objection);
        }
    }

    /** A program's key. It refuses end users, so a path is closed to them unless it asks for the {@link #principal}. */
    ClientKey caller(HttpHeaders headers) {
        return keyOfProgram(principal(headers));
    }

    private static ClientKey keyOfProgram(Principal who) {
        if (who.isUser()) {
            throw forbidden("an end user may only call and watch methods that are for users");
        }
        return who.key();
    }

    Principal principal(HttpHeaders headers) {
        requireVouched(headers, Code.UNAVAILABLE);
        return identify(headers);
    }

    private Principal identify(HttpHeaders headers) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        if (authorization == null) {
            if (isFromListedPage(headers)) {
                throw unidentified("this page must send its user's token, in the header 'Authorization: Bearer TOKEN'");
            }
            if (keyless) {
                return new Principal(ANONYMOUS, null, _ -> keyless);
            }
            throw unidentified("this cluster needs a key: send the header 'Authorization: Bearer KEY'"
                    + (tls ? "" : ". Send a user's token, or a key such as that in its client.key"));
        }
        if (!authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw unidentified("the Authorization header must have the form 'Bearer KEY'");
        }
        String secret = authorization.substring(BEARER.length()).strip();
        byte[] hash = ClientKey.hash(secret);
        BooleanSupplier sameKeys = watchKeys();
        for (ClientKey key : keys) {
            if (MessageDigest.isEqual(hash, key.sha256())) {
                return new Principal(
                        key,
                        null,
                        it -> sameKeys.getAsBoolean() || keys.stream().anyMatch(it::isSameAs));
            }
        }
        if (MessageDigest.isEqual(hash, own.sha256())) {
            return new Principal(own, null, _ -> true);
        }
        // A token has dots, and a key has none.
        if (users == null || secret.indexOf('.') < 0) {
            throw unidentified("this cluster has no such key");
        }
        UserToken user = users.identify(secret, hash);
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin != null && !user.mayComeFrom(origin)) {
            throw forbidden("the key '" + user.key().name() + "' does not list this page's origin");
        }
        return new Principal(user.key(), user, _ -> true);
    }

    boolean isVouchedFor() {
        return vouched.getAsBoolean();
    }

    private void requireVouched(HttpHeaders headers, Code code) {
        if (!isVouchedFor() && !isOperatorOrSelf(headers)) {
            throw new Refusal(code, OperatorProof.NEEDED);
        }
    }

    private boolean isOperatorOrSelf(HttpHeaders headers) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        if (authorization == null || !authorization.startsWith(BEARER)) {
            return false;
        }
        String secret = authorization.substring(BEARER.length());
        return MessageDigest.isEqual(ClientKey.hash(secret), own.sha256())
                || OperatorProof.holds(headers.get(OPERATOR), secret, secrets.get());
    }

    void requireAdmin(HttpHeaders headers) {
        requireVouched(headers, Code.UNAUTHORIZED); // A command would take any other refusal for a node that is down.
        var _ = adminByOwnRecord(headers);
    }

    /** Unless the node is vouched for, the key may have been revoked. */
    ClientKey adminByOwnRecord(HttpHeaders headers) {
        if (!headers.contains(HttpHeaderNames.AUTHORIZATION)) {
            throw unidentified("this needs the admin key: send the header 'Authorization: Bearer KEY'");
        }
        ClientKey key = keyOfProgram(identify(headers));
        if (!key.admin()) {
            throw forbidden("this needs the admin key");
        }
        return key;
    }

    void requireAdminUnlessKeyless(HttpHeaders headers) {
        requireVouched(headers, Code.UNAVAILABLE);
        if (!keyless) {
            requireAdmin(headers);
        }
    }

    /**
     * Refuses a call that the key's list of services does not cover. Only the catalog can tell whether {@code api-2} is
     * a shard of {@code api} or another service. A newer one may know better, which {@link Request#shardOnly} sees to.
     */
    static @Nullable Reply refusalOf(ClientKey caller, String name, Supplier<Catalog> catalog) {
        if (caller.mayCall(name)) {
            return null;
        }
        String service = Shard.withoutNumber(name);
        if (caller.mayCall(service) && catalog.get().service(service) == null) {
            return Reply.failure(Code.UNAVAILABLE, "this node has loaded no service named " + service);
        }
        return caller.mayCall(catalog.get().serviceMeantBy(name))
                ? null
                : Reply.failure(
                        Code.UNAUTHORIZED, "the key '" + caller.name() + "' may call only " + caller.services());
    }

    /** The services and shards that a key may call, which are the only ones that a report may name to it. */
    static Predicate<String> namesOpenTo(ClientKey caller, Catalog catalog) {
        return name -> caller.mayCall(name) || caller.mayCall(catalog.serviceNameOf(name));
    }

    /** Whether a node may once have let in a caller who is now refused. Without TLS, a cluster may not always have needed a key. */
    boolean mayHaveAdmitted(HttpHeaders headers) {
        return headers.contains(HttpHeaderNames.AUTHORIZATION) || (!tls && !keyless);
    }

    /**
     * What the settle request of such a caller is told in place of a refusal. A client takes an update's own refusal, given again,
     * to hold for every try. That is untrue of a key, which other nodes may accept, and which a proxy may have added.
     */
    static Reply forSettling(Reply refusal) {
        return refusal.status() == 401 || refusal.status() == 403
                ? Reply.failure(refusal.status(), Code.UNAUTHORIZED, "this node does not let that key settle this call")
                : refusal;
    }

    static Refusal forbidden(String message) {
        return new Refusal(Code.UNAUTHORIZED, message);
    }

    private static Refusal unidentified(String message) {
        return new Refusal(401, Code.UNAUTHORIZED, message);
    }

    @SuppressWarnings("ReferenceEquality") // An operator may give a key the same name.
    boolean isRehearsal(Principal who) {
        return who.key() == own;
    }
}
