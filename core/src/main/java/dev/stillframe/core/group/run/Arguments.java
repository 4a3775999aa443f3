package dev.stillframe.core.group.run;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.OverBudget;
import dev.stillframe.core.app.RowList;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.thread.PlatformError;
import dev.stillframe.core.codec.KeptKey;
import dev.stillframe.core.codec.UnknownNameException;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns a client's request, or an encoded call, into an {@link Invocation} of one release. */
public final class Arguments {
    private static final String ANOTHER_RELEASE = "a value comes from another release: ";

    private static final String LOAD_KEY_PREFIX = "stillframe-load-";

    private Arguments() {}

    /** For a value with an enum constant or a subtype that only its sender's release has. */
    public static Failure ofAnotherRelease(UnknownNameException unknown) {
        return new Failure(Code.UNAVAILABLE, ANOTHER_RELEASE + unknown.getMessage());
    }

    /** The refusal of a caller that cannot decode what a method has returned. */
    public static Failure ofUnreadableAnswer(ServiceMethod callee, Throwable cause) {
        return cause instanceof UnknownNameException unknown
                ? ofAnotherRelease(unknown)
                : new Failure(
                        Code.SERVICE_ERROR,
                        "the answer of " + callee.service().name() + "." + callee.name() + " cannot be decoded: "
                                + Thrown.clip(ServiceMethod.describe(cause)));
    }

    public static boolean isOfAnotherRelease(Failure failure) {
        return failure.code() == Code.UNAVAILABLE && failure.message().startsWith(ANOTHER_RELEASE);
    }

    /**
     * Finds the method that a client named, parses its argument and picks its shard.
     *
     * @param nearGroup where a read that may run on any shard would rather run
     */
    public static Invocation bind(Request request, Catalog catalog, Limits limits, int nearGroup) throws Refusal {
        return bind(request, catalog, limits, nearGroup, ServiceMethod::keptKey);
    }

    /** The same for a call that may have run already. Its shard is the one that the constructors pick, whatever they do. */
    public static Invocation bindPast(Request request, Catalog catalog, Limits limits, int nearGroup) throws Refusal {
        return bind(request, catalog, limits, nearGroup, _ -> KeptKey.NONE);
    }

    private static Invocation bind(
            Request request, Catalog catalog, Limits limits, int nearGroup, Function<ServiceMethod, KeptKey> keptKey)
            throws Refusal {
        List<Shard> service = catalog.service(request.service());
        if (service != null && request.shardOnly()) {
            throw new Refusal(Code.UNAUTHORIZED, "this key may not call the service " + request.service());
        }
        List<Shard> named = service != null ? service : List.of(catalog.shard(request.service()));
        ServiceMethod method = exposed(named.getFirst(), request);
        if (request.argument().length > limits.get(Limit.VALUE_BYTES)) {
            throw new Refusal(
                    Code.BAD_REQUEST, "the argument is too large (" + limits.describe(Limit.VALUE_BYTES) + ")");
        }
        boolean asksForShards = asksForShards(method, request);
        Invocation call = convert(named.getFirst(), limits, Code.BAD_REQUEST, () -> {
            Object argument = method.argument().fromJson(request.argument(), keptKey.apply(method));
            if (asksForShards) {
                return new Invocation(named.getFirst(), method, argument);
            }
            int keyed = method.shardOf(argument, named.getFirst().count());
            return new Invocation(
                    pick(named, method, keyed, nearGroup),
                    method,
                    argument,
                    service == null && keyed < 0,
                    named.size() > 1 && keyed < 0,
                    request.argument());
        });
        if (asksForShards) {
            throw namingShards(method, shardsOfRows(call, limits));
        }
        if (isPartOfLoad(request)
                && shardsOfRows(call, limits).stream()
                        .anyMatch(shard -> shard != call.shard().index())) {
            throw new Refusal(
                    Code.NOT_FOUND,
                    "some of these rows are not those of " + call.shard().name() + ": sort them again");
        }
        return call;
    }

    /** Runs codecs, which run the constructors and accessors of a service's records, under a request's limits. */
    public static <T extends @Nullable Object> T convert(Shard shard, Limits limits, Code ifInvalid, Supplier<T> work)
            throws Refusal {
        return convert(shard, limits, false, ifInvalid, work);
    }

    /** The same, also for the replay of a log of commands. */
    public static <T extends @Nullable Object> T convert(
            Shard shard, Limits limits, boolean olderRules, Code ifInvalid, Supplier<T> work) throws Refusal {
        try {
            Allowance allowance = Budget.of(limits).allowance().within(DecodingRoom::suffices);
            return shard.program().metered(allowance.underOlderRules(olderRules), work);
        } catch (OverBudget e) {
            throw new Refusal(Budget.over(e.exceeded(), limits, "a record of " + shard.name()));
        } catch (UnknownNameException e) {
            throw new Refusal(ofAnotherRelease(e));
        } catch (Throwable e) {
            // A constructor can throw an error, or a checked exception that it never declared.
            throw new Refusal(
                    ifInvalid,
                    shard.service().name() + ": "
                            + Objects.requireNonNullElse(
                                    PlatformError.ruledOut(e).getMessage(),
                                    e.getClass().getName()));
        }
    }

    private static ServiceMethod exposed(Shard shard, Request request) throws Refusal {

        ServiceMethod method = shard.service().method(request.method());
        if (method == null || !method.exposed()) {
            throw new Refusal(Code.NOT_FOUND, "no exposed method is named " + nameOf(shard, request));
        }
        if (!method.forUsers() && request.byUser()) {
            throw new Refusal(
                    Code.UNAUTHORIZED,
                    nameOf(shard, request) + " is not for end users: it lacks @Exposed(users = true)");
        }
        if (method.kind() != (request.update() ? ServiceMethod.Kind.UPDATE : ServiceMethod.Kind.READ)
                && !asksForShards(method, request)) {
            throw new Refusal(
                    Code.NOT_FOUND,
                    nameOf(shard, request)
                            + (request.update() ? " is a read: use /v1/read" : " is an update: use /v1/update"));
        }
        if (method.adminOnly() && !request.admin()) {
            throw new Refusal(Code.UNAUTHORIZED, nameOf(shard, request) + " needs the admin key");
        }
        return method;
    }

    private static String nameOf(Shard shard, Request request) {
        return shard.service().name() + "." + request.method();
    }

    /**
     * The clients' {@code load} reads the end of this refusal, so that is part of the HTTP interface. No service can choose
     * the text of its code.
     */
    private static Refusal namingShards(ServiceMethod method, List<Integer> shards) {
        return new Refusal(
                Code.NOT_FOUND,
                method.service().name() + "." + method.name()
                        + " is an update: use /v1/update; the shards of its rows are "
                        + shards.stream().map(String::valueOf).collect(Collectors.joining(",", "[", "]")));
    }

    /** Empty unless the argument is a list of rows, and the service has shards. */
    private static List<Integer> shardsOfRows(Invocation call, Limits limits) throws Refusal {
        RowList bulk = call.method().rowList();
        Shard shard = call.shard();
        return bulk != null && shard.service().isSharded() && call.argument() instanceof List<?> rows
                ? convert(shard, limits, Code.BAD_REQUEST, () -> bulk.shardsOf(rows, shard.count()))
                : List.of();
    }

    /** Other updates may take any records, such as those that they send on. The key tells, since it reaches every leader. */
    private static boolean isPartOfLoad(Request request) {
        String key = request.idempotencyKey();
        return request.update() && key != null && key.startsWith(LOAD_KEY_PREFIX);
    }

    /** A client asks for the shards of an update's rows by sending it as a read. */
    private static boolean asksForShards(ServiceMethod method, Request request) {
        return !request.update() && method.kind() == ServiceMethod.Kind.UPDATE && method.rowList() != null;
    }

    /** For a client's call that has named only its service. */
    public static void requireRoutable(Shard shard, ServiceMethod method) throws Refusal {
        if (!shard.takesByServiceName(method)) {
            throw new Refusal(Code.BAD_REQUEST, shard.service().name() + ": " + whyUnroutable(shard, method));
        }
    }

    /** The shard of a service that a stored argument picks, or null if it has no shard key. This runs service code. */
    public static @Nullable Shard ownerOf(Shard any, ServiceMethod handler, byte[] argument, Limits limits)
            throws Refusal {
        return convert(
                        any,
                        limits,
                        Code.SERVICE_ERROR,
                        () -> Optional.ofNullable(
                                any.siblingFor(handler, handler.argument().fromBytes(argument))))
                .orElse(null);
    }

    private static String whyUnroutable(Shard first, ServiceMethod method) {
        return method.name() + " has no shard key, so " + (method.rowList() == null ? "" : "use a client's load, or ")
                + "name a shard, such as " + first.name();
    }

    private static Shard pick(List<Shard> named, ServiceMethod method, int keyed, int nearGroup) {
        Shard first = named.getFirst();
        if (keyed >= 0) {
            Shard owner = first.placement().shardsOf(first.service()).get(keyed);
            if (named.size() == 1 && owner != first) {
                throw new IllegalArgumentException(
                        "this shard key belongs to " + owner.name() + ", not " + first.name());
            }
            return owner;
        }
        if (method.hasShardKey() && first.service().isSharded() && method.kind() != ServiceMethod.Kind.READ) {
            throw new IllegalArgumentException("the shard key of " + method.name() + " is missing");
        }
        if (!method.hasShardKey() && named.size() > 1) {
            throw new IllegalArgumentException(whyUnroutable(first, method));
        }
        for (Shard shard : named) {
            if (shard.group() == nearGroup) {
                return shard;
            }
        }
        return named.get(nearGroup % named.size());
    }
}
