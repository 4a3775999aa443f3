package dev.stillframe.client;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.stillframe.client.throttle.ReaderKeys;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * One user's view of a cluster: no call sees an older state than an earlier call did. Calls block, and any number of
 * threads may make them.
 *
 * <p>A call that has no result throws {@link CallException}. So does an interrupt, which stays set.
 */
public final class StillframeClient implements AutoCloseable {
    private static final String CALL = "Stillframe-Call";
    private static final String UPDATES = "/v1/update/";
    private static final String TABLES = "/v1/tables/";

    /** What a header would alter, and what looks like the escape of that. Either would make different keys one. */
    private static final Pattern ALTERED_IN_A_HEADER = Pattern.compile("^ +| +$|[^ -~]+|%(?=[0-9A-F]{2})");

    private static final String LOOPBACK = "localhost|127(\\.\\d+){3}|\\[::1]";

    private final Nodes nodes;
    private final Pace pace = new Pace(System::nanoTime);
    private final @Nullable Discovery discovery;
    private final Transport transport;
    private final Settlement settlement;
    private final UnderWay underWay = new UnderWay();
    private final @Nullable String key;
    private final SeenTokens tokens = new SeenTokens();
    private final CallNames names = new CallNames();
    private final Set<Watch<?>> watches = ConcurrentHashMap.newKeySet();

    private StillframeClient(Builder from) {
        this.nodes = new Nodes(from.urls, ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE), System::nanoTime);
        this.transport = new Transport(from.tls);
        this.key = from.key;
        this.settlement = new Settlement(nodes, key != null);
        this.discovery = from.discovers
                ? new Discovery(nodes, from.zone, node -> transport.get(aimed(authorized(), node, "/v1/nodes")))
                : null;
    }

    /** @param urls of some or all of the nodes, such as {@code http://127.0.0.1:7000} */
    public static Builder builder(String... urls) {
        return builder(List.of(urls));
    }

    public static Builder builder(List<String> urls) {
        return new Builder(urls);
    }

    public <R> Answer<R> read(String service, String method, @Nullable Object argument, Class<R> result) {
        return read(service, method, argument, result, Options.DEFAULT);
    }

    public <R> Answer<R> read(
            String service, String method, @Nullable Object argument, Class<R> result, Options options) {
        return Json.read(call(pace, false, service, method, argument, options), Json.MAPPER.constructType(result));
    }

    public <R> Answer<R> read(
            String service, String method, @Nullable Object argument, TypeReference<R> result, Options options) {
        return Json.read(call(pace, false, service, method, argument, options), Json.MAPPER.constructType(result));
    }

    public <R> Answer<R> update(String service, String method, @Nullable Object argument, Class<R> result) {
        return update(service, method, argument, result, Options.DEFAULT);
    }

    public <R> Answer<R> update(
            String service, String method, @Nullable Object argument, Class<R> result, Options options) {
        return Json.read(call(pace, true, service, method, argument, options), Json.MAPPER.constructType(result));
    }

    public <R> Answer<R> update(
            String service, String method, @Nullable Object argument, TypeReference<R> result, Options options) {
        return Json.read(call(pace, true, service, method, argument, options), Json.MAPPER.constructType(result));
    }

    /** Watches a read, from now until the watch is closed. Later calls see all that it has given. */
    public <R> Watch<Live<R>> watch(String service, String method, @Nullable Object argument, Class<R> result) {
        return watch(Query.of(service, method, argument, result));
    }

    public <R> Watch<Live<R>> watch(Query<R> query) {
        return start(new Watch<>(List.of(query), snapshot -> snapshot.get(query)));
    }

    /** Watches several reads on one connection. Each step has them all at one frame. */
    public Watch<Snapshot> watchAll(List<? extends Query<?>> queries) {
        if (queries.isEmpty() || queries.size() > WatchKeeper.MOST_QUERIES) {
            throw new IllegalArgumentException(
                    "1 to " + WatchKeeper.MOST_QUERIES + " reads can be watched as one, not " + queries.size());
        }
        return start(new Watch<>(List.copyOf(queries), snapshot -> snapshot));
    }

    /**
     * Sends any number of rows to an update that takes a {@code List} of records with a shard key, each row to its own
     * shard. It returns how many there were, once all are stored. If it throws, some may be.
     */
    public long load(String service, String method, Iterable<?> rows) {
        return load(service, method, StreamSupport.stream(rows.spliterator(), false));
    }

    public long load(String service, String method, Stream<?> rows) {
        Pace own = Pace.ofJob();
        return new BulkLoad(
                        service,
                        (batch, options) -> call(own, false, service, method, batch, options),
                        (target, batch) -> call(
                                own,
                                true,
                                target,
                                method,
                                batch,
                                BulkLoad.optionsFor(batch).withIdempotencyKey(BulkLoad.newKey())))
                .run(rows.iterator());
    }

    /**
     * Follows a table, which needs a key that was made with {@code --tables}. Later calls see all that it has given.
     *
     * @param position that of the last {@link Batch} that the copy has, or null to begin with the rows
     */
    public <K, V> Follower<K, V> follow(
            String service, String table, Class<K> key, Class<V> value, @Nullable String position) {
        String path = TABLES + escape(service) + "/" + escape(table) + "/";
        // Pages take longer than reads, and must not teach those to wait.
        Pace own = Pace.ofJob();
        return new Follower<>(
                service,
                table,
                rest -> underWay.during(
                        new Call(nodes, own, sender(authorized(), path + rest, null), null, Options.DEFAULT.deadline())
                                ::runPatiently),
                key,
                value,
                position);
    }

    /** The newest token so far. */
    public Optional<Token> token() {
        return tokens.handOn();
    }

    /** Makes later calls see all that the token's holder saw. */
    public void observe(Token seen) {
        tokens.takeOver(seen);
    }

    /** The way on after {@link Code#BAD_TOKEN}, as when the cluster has been restored from a backup. */
    public void forgetToken() {
        tokens.forget();
    }

    /** Refuses new calls, waits for those that are under way, and ends the watches. */
    @Override
    public void close() {
        underWay.close();
        watches.forEach(Watch::close);
        transport.close();
    }

    private <T> Watch<T> start(Watch<T> watch) {
        return underWay.during(() -> {
            watches.add(watch);
            watch.whenEnded(() -> watches.remove(watch));
            HttpRequest.Builder head = posting();
            WatchKeeper.start(
                    new WatchKeeper.Watcher(
                            nodes, tokens, transport, node -> aimed(head.copy(), node, "/v1/watch"), this::reached),
                    watch);
            return watch;
        });
    }

    private void reached(Address node) {
        if (discovery != null) {
            discovery.reached(node);
        }
    }

    private Attempt.Answered call(
            Pace pace, boolean update, String service, String method, @Nullable Object argument, Options options) {
        options.requireFit(update);
        String target = escape(service) + "/" + escape(method);
        byte[] body = Json.write(argument);
        SeenTokens.Span sent = tokens.span().orElse(null);
        if (!update) {
            HttpRequest.Builder head = withOptions(posting(), sent, options)
                    .header(
                            "Stillframe-Consistency",
                            options.consistency().name().toLowerCase(Locale.ROOT));
            // A proxy may drop the header, and a node of release 0.5.0 would not say so.
            String query = options.consistency() == Consistency.FRESH ? "?fresh=1" : "";
            Call.Sender read = sender(head, "/v1/read/" + target + query, body, sent, _ -> {});
            ReaderKeys keys = nodes.keys();
            String key = keys.isEmpty()
                    ? null
                    : keys.keyOf(service + "/" + method, new String(body, StandardCharsets.UTF_8));
            return underWay.during(new Call(nodes, pace, read, null, options.deadline()).keyedBy(key)::run);
        }
        String idempotencyKey = Objects.requireNonNullElseGet(
                options.idempotencyKey(), () -> UUID.randomUUID().toString());
        HttpRequest.Builder named = posting()
                .header(
                        "Idempotency-Key",
                        ALTERED_IN_A_HEADER.matcher(idempotencyKey).replaceAll(part -> escape(part.group())))
                .header(CALL, names.next());
        HttpRequest.Builder head = withOptions(named.copy(), sent, options);
        var wasDatedAhead = new AtomicBoolean();
        Call.Sender tries = sender(head, UPDATES + target, body, sent, refusal -> {
            if (names.isOutdatedBy(refusal)) {
                wasDatedAhead.compareAndSet(false, CallNames.mayYetBeTaken(refusal));
                String name = names.next();
                named.setHeader(CALL, name);
                head.setHeader(CALL, name);
            }
        });
        var call = new Call(nodes, pace, tries, idempotencyKey, options.deadline());
        return underWay.during(() -> settlement.run(call, service, new Settlement.Requests() {
            @Override
            public Call.Sender check() {
                return sender(authorized(), "/v1/settle/" + target, null);
            }

            @Override
            public Call.Sender settle(boolean withArgument) {
                return sender(named, "/v1/settle/" + target, withArgument ? body : new byte[0]);
            }

            @Override
            public boolean barCoversAll() {
                return !wasDatedAhead.get();
            }
        }));
    }

    private Call.Sender sender(HttpRequest.Builder head, String path, byte @Nullable [] body) {
        return sender(head, path, body, null, _ -> {});
    }

    /** {@code sent} has the tokens that are in the head. */
    private Call.Sender sender(
            HttpRequest.Builder head,
            String path,
            byte @Nullable [] body,
            SeenTokens.@Nullable Span sent,
            Consumer<Attempt.Refused> refusals) {
        return new Call.Sender() {
            @Override
            public Flight send(Address node, long waitMs, long mostMs) {
                return transport.begin(aimed(head.copy(), node, path), body, waitMs, mostMs);
            }

            @Override
            public int requestBytes() {
                return body == null ? 0 : body.length;
            }

            @Override
            public Attempt checked(Attempt reply) {
                if (sent == null) {
                    return path.startsWith(TABLES) ? ReplyChecks.ofTable(path, reply) : reply;
                }
                return path.startsWith(UPDATES)
                        ? ReplyChecks.ofUpdate(sent.newest(), reply)
                        : ReplyChecks.ofRead(sent.newest(), reply);
            }

            @Override
            public void heard(Address node, Token seen) {
                if (path.startsWith(TABLES)) {
                    tokens.followed(path, seen);
                } else {
                    tokens.answered(sent, seen);
                }
                names.hear(seen.frame());
                reached(node);
            }

            @Override
            public void refused(Attempt.Refused refusal) {
                refusals.accept(refusal);
            }
        };
    }

    /** Another cluster may have taken the address of a node that this one lists, and must then refuse. */
    private HttpRequest.Builder aimed(HttpRequest.Builder request, Address node, String path) {
        nodes.clusterOf(node).ifPresent(cluster -> request.header("Stillframe-Cluster", cluster));
        return request.uri(node.resolve(path));
    }

    /** Whether a key may be sent there. */
    static boolean isSafe(URI url) {
        String host = url.getHost();
        return host != null
                && ("https".equals(url.getScheme()) || ("http".equals(url.getScheme()) && host.matches(LOOPBACK)));
    }

    private HttpRequest.Builder authorized() {
        return key == null
                ? HttpRequest.newBuilder()
                : HttpRequest.newBuilder().header("Authorization", "Bearer " + key);
    }

    private HttpRequest.Builder posting() {
        return authorized().header("Content-Type", "application/json");
    }

    private static HttpRequest.Builder withOptions(
            HttpRequest.Builder head, SeenTokens.@Nullable Span seen, Options options) {
        if (seen != null) {
            head.header("Stillframe-Token", seen.header());
        }
        if (options.proof()) {
            head.header("Stillframe-Proof", "true");
        }
        if (options.trace()) {
            head.header("Stillframe-Trace", "true");
        }
        if (options.traceparent() != null) {
            head.header("traceparent", options.traceparent());
        }
        return head;
    }

    private static String escape(String segment) {
        return URLEncoder.encode(segment, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** A cluster on loopback needs only its nodes. Any other needs a key and its authority too. */
    public static final class Builder {
        private final List<URI> urls;
        private @Nullable String key;
        private @Nullable Authority tls;
        private @Nullable String zone;
        private boolean discovers = true;

        private Builder(List<String> urls) {
            this.urls = urls.stream().map(Address::base).toList();
            if (urls.isEmpty()) {
                throw new IllegalArgumentException("a client needs the URL of at least one node");
            }
            for (URI url : this.urls) {
                if (!isSafe(url)) {
                    throw new IllegalArgumentException("a node's URL is https, or http on loopback, not " + url);
                }
                if (url.getRawQuery() != null || url.getRawFragment() != null || url.getRawUserInfo() != null) {
                    throw new IllegalArgumentException(
                            "the URL of " + url.getHost() + " may have a path, but no user, query or fragment");
                }
            }
        }

        /** The zone that this client runs in. It prefers that zone's readers, for as long as they answer and have room. */
        public Builder zone(String name) {
            this.zone = name;
            return this;
        }

        /** Keeps to the given nodes, and does not look for the cluster's readers. */
        // It suits a client that can reach only those nodes, so turn it on there. It is off since a page that a voter
        // relays costs 654 µs against 406. See "Finding readers" in journal/clients.md.
        public Builder onlyGivenNodes() {
            this.discovers = false;
            return this;
        }

        /** A client key, such as the text of the cluster folder's {@code client.key}. */
        public Builder key(String key) {
            String bare = key.replaceAll("^[\\s\\p{Z}\\uFEFF]+|[\\s\\p{Z}]+$", "");
            // The JDK would refuse it later, in words that quote it.
            if (!bare.matches("[!-~]*")) {
                throw new IllegalArgumentException(
                        "the key has spaces, several lines or characters outside ASCII. Give the key and nothing else");
            }
            this.key = bare;
            return this;
        }

        /** The cluster folder's {@code ca.pem}. Nodes must then show a certificate from it, and no other will do. A change of the file takes effect within a second. */
        public Builder authority(Path pem) throws IOException {
            if (urls.stream().anyMatch(url -> !url.getScheme().equals("https"))) {
                throw new IllegalArgumentException("an authority vouches only for https, so give no http URL with it");
            }
            this.tls = new Authority(pem);
            return this;
        }

        public StillframeClient build() {
            return new StillframeClient(this);
        }
    }
}
