package dev.stillframe.core.app;

import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.Evolution;
import dev.stillframe.core.sandbox.Meter;
import dev.stillframe.core.sandbox.Sandbox;
import dev.stillframe.core.sandbox.ShardNumbers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One version of an application, in a class loader of its own. Any number of threads may use it at once. */
public final class Program {
    private final String name;
    private final Sandbox sandbox;
    private final long bytes;
    private final Evolution evolution;
    private final Codecs codecs = new Codecs();
    private final SequencedMap<Class<?>, ServiceType> servicesByClass = new LinkedHashMap<>();

    private List<ServiceType> services = List.of();

    Program(String name, Sandbox sandbox, long bytes) {
        this.bytes = bytes;
        this.evolution = new Evolution(sandbox::hasOwnConstructor);
        this.name = name;
        this.sandbox = sandbox;
    }

    /**
     * Checks a jar, rewrites and loads it, and runs its static initializers.
     *
     * @param spread multiplies the shards of each sharded service
     */
    public static Program load(byte[] jar, int spread) throws InvalidApplication {
        return ProgramLoader.load(jar, spread);
    }

    /** Services point back at their program, so they arrive after it. */
    void define(SequencedMap<Class<?>, ServiceType> services) {
        this.servicesByClass.putAll(services);
        this.services = List.copyOf(services.values());
    }

    public String name() {
        return name;
    }

    /** In the order of {@code @Application}. */
    public List<ServiceType> services() {
        return services;
    }

    public @Nullable ServiceType service(Class<?> type) {
        return servicesByClass.get(type);
    }

    public @Nullable ServiceType service(String name) {
        return services.stream()
                .filter(service -> service.name().equals(name))
                .findAny()
                .orElse(null);
    }

    /** The calls in its jar that may depend on how a service's shards are numbered. */
    public List<String> usesOfShardNumbers(byte[] jar, ServiceType service) {
        Class<?> type = List.copyOf(servicesByClass.keySet()).get(services.indexOf(service));
        return ShardNumbers.uses(jar, type);
    }

    /** The most memory that it may hold: its classes, and all that its static initializers made. */
    public long bytes() {
        return bytes;
    }

    /** Whether a stored message that another version reads could be unreadable to this one, although both are compatible. */
    public boolean mayRefuseMessagesOf(@Nullable Program other) {
        return services.stream()
                .flatMap(service -> service.methods().stream())
                .filter(method -> method.kind() != ServiceMethod.Kind.READ)
                .anyMatch(method -> {
                    ServiceType service = other == null
                            ? null
                            : other.service(method.service().name());
                    ServiceMethod old = service == null ? null : service.method(method.name());
                    // A version that sends no such message any more is not compared, but some may still wait.
                    return old == null
                            || mayRefuse(method.argument(), old.argument())
                            || mayRefuse(method.reply(), old.reply());
                });
    }

    boolean mayRefuse(Codec reader, Codec other) {
        return !reader.cannotRead(other).isEmpty() || evolution.mayRefuse(reader, other);
    }

    Evolution evolution() {
        return evolution;
    }

    /** Why this version cannot replace a deployed one. Empty if it can. A rollback may remove more. */
    public List<String> incompatibilities(Program deployed, boolean rollback) {
        return Upgrade.obstacles(deployed, this, rollback);
    }

    /**
     * Ends the innermost run, from inside a call that it made to the platform. That call should then return null. If
     * the run is halted already, this throws an error that must be left to reach {@link ServiceMethod#run}.
     */
    public void halt() {
        Meter.current().halt();
    }

    /**
     * Does work that may run service code, such as decoding records with constructors of their own. A run that is under
     * way is not charged for it.
     *
     * @throws OverBudget if the allowance runs out
     */
    @SuppressWarnings({"unchecked", "NullAway"}) // The result is the supplier's own.
    public <T extends @Nullable Object> T metered(Allowance allowance, Supplier<T> work) {
        Object result = sandbox.metered(allowance.balance, work);
        Allowance.Exceeded exceeded = allowance.exceeded();
        if (exceeded != null) {
            throw new OverBudget(exceeded);
        }
        return (T) result;
    }

    Codecs codecs() {
        return codecs;
    }

    @Override
    public String toString() {
        return name;
    }
}
