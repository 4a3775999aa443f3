package dev.stillframe.core.app;

import dev.stillframe.core.base.thread.PlatformError;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.Evolution;
import dev.stillframe.core.codec.Version4;
import dev.stillframe.core.sandbox.ApiCalls;
import dev.stillframe.core.sandbox.Meter;
import dev.stillframe.core.sandbox.Sandbox;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of an application, in a class loader of its own. Any number of threads may use it at once. */
public final class Program {
    private final String name;
    private final Sandbox sandbox;
    private final long bytes;
    private final long heapBytes;
    private final List<String> outline;
    private final boolean otherConstantsInVersion1;
    private final boolean constantsFromNamesOfZones;
    private final Evolution evolution;
    private final Codecs codecs;
    private final Map<Codec, Boolean> altering = new ConcurrentHashMap<>();
    private final SequencedMap<Class<?>, ServiceType> servicesByClass = new LinkedHashMap<>();

    private List<ServiceType> services = List.of();

    Program(
            String name,
            Sandbox sandbox,
            long bytes,
            long heapBytes,
            List<String> outline,
            boolean otherConstantsInVersion1,
            boolean constantsFromNamesOfZones) {
        this.constantsFromNamesOfZones = constantsFromNamesOfZones;
        this.outline = outline;
        this.otherConstantsInVersion1 = otherConstantsInVersion1;
        this.bytes = bytes;
        this.heapBytes = heapBytes;
        this.evolution = new Evolution(sandbox::hasOwnConstructor);
        this.codecs = new Codecs(sandbox);
        this.name = name;
        this.sandbox = sandbox;
    }

    /**
     * Checks a jar, rewrites and loads it, and runs its static initializers.
     *
     * @param spread multiplies the shards of each sharded service
     */
    public static Program load(byte[] jar, int spread) throws InvalidApplication {
        return ProgramLoader.load(jar, spread, 1);
    }

    /** Whether so much heap is enough for the initializers of any jar that {@link #load} accepts. */
    public static boolean anyFits(long roomBytes) {
        return roomBytes >= ProgramLoader.INITIALIZER_BYTES;
    }

    /** {@link #load}, whose initializers are over budget once they have allocated so much. */
    public static Program loadWithin(byte[] jar, int spread, long roomBytes) throws InvalidApplication {
        return ProgramLoader.load(jar, spread, 1, Math.min(roomBytes, ProgramLoader.INITIALIZER_BYTES));
    }

    /** {@link #load}, for a jar that a cluster has accepted, perhaps when its initializers were counted as cheaper. */
    public static Program loadAccepted(byte[] jar, int spread) throws InvalidApplication {
        return ProgramLoader.load(jar, spread, ProgramLoader.ACCEPTED_LEEWAY);
    }

    /** Whether the constants of a jar that was once accepted fit in so much heap. Finding out takes no more. */
    public static boolean acceptedFits(byte[] jar, int spread, long roomBytes) {
        try {
            var _ = ProgramLoader.load(jar, spread, ProgramLoader.ACCEPTED_LEEWAY, roomBytes);
            return true;
        } catch (InvalidApplication e) {
            return !e.isOverBudget();
        }
    }

    /** Services point back at their program, so they arrive after it. */
    void define(SequencedMap<Class<?>, ServiceType> services) {
        this.servicesByClass.putAll(services);
        this.services = List.copyOf(services.values());
    }

    /** The part of {@link #heapBytes} that its initializers made. */
    public long constantBytes() {
        return heapBytes - sandbox.codeBytes();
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

    /** Which rules its time zones have. Empty unless it names one. */
    public String editionOfZones() {
        return sandbox.editionOfZones();
    }

    public ApiCalls apiCalls() {
        return sandbox.apiCalls();
    }

    /** The tables of its sharded services that do not say where their rows belong. */
    public List<TableType> undeclaredTables() {
        return services.stream()
                .flatMap(service -> service.tables().stream())
                .filter(TableType::isUndeclared)
                .toList();
    }

    /** Names the {@link #undeclaredTables}, and says how to declare them. */
    public String whyUndeclared() {
        return "nothing says in which shards the rows of "
                + undeclaredTables().stream().map(TableType::toString).collect(Collectors.joining(", "))
                + " belong. Deploy a version that ends each Table.of(...) of a sharded service with .shardedByKey(), with"
                + " .shardedBy(\"field\") if the shard key is a field of its key, or with .perShard() if each shard keeps it for itself";
    }

    /** Its services' names and shards, in order, which say where its rows lie. */
    public List<String> outline() {
        return outline;
    }

    /** Whether its static initializers used something that {@link dev.stillframe.core.codec.Version1} does otherwise. */
    public boolean hasOtherConstantsInVersion1() {
        return otherConstantsInVersion1;
    }

    /** Whether its static initializers parse with z or v, so that its constants may differ between JDKs. */
    public boolean hasConstantsFromNamesOfZones() {
        return constantsFromNamesOfZones;
    }

    /** The most memory that it may hold: its classes, and all that its static initializers made. */
    public long bytes() {
        return bytes;
    }

    /** {@link #bytes}, without what narrow text was charged and does not take. */
    public long heapBytes() {
        return heapBytes;
    }

    /** Whether a stored message that another version reads could be unreadable to this one, although both are compatible. */
    public boolean mayRefuseMessagesOf(@Nullable Program other) {
        return services.stream().anyMatch(service -> {
            ServiceType old = other == null ? null : other.service(service.name());
            return old == null
                    || handlersOf(old).anyMatch(handler -> counterpart(handler, service) == null)
                    || handlersOf(service).anyMatch(handler -> mayRefuse(handler, counterpart(handler, old)));
        });
    }

    /** A version that sends no such message any more is not compared, but some may still wait. */
    private boolean mayRefuse(ServiceMethod handler, @Nullable ServiceMethod old) {
        return old == null
                || mayRefuse(handler.argument(), old.argument())
                || mayRefuse(handler.reply(), old.reply())
                || mayRefuse(handler.result(), old.result());
    }

    private static Stream<ServiceMethod> handlersOf(ServiceType service) {
        return service.methods().stream().filter(method -> method.kind() != ServiceMethod.Kind.READ);
    }

    private static @Nullable ServiceMethod counterpart(ServiceMethod method, ServiceType in) {
        ServiceMethod namesake = in.method(method.name());
        return namesake != null && namesake.kind() == method.kind() ? namesake : null;
    }

    /** Whether this version's constructors may make other values of stored bytes than another version's do. */
    public boolean mayAlter(Codec reader) {
        return altering.computeIfAbsent(
                reader,
                _ -> Evolution.holdsRecord(reader, sandbox::altersArguments)
                        || evolution.givesBytesToAConstructor(reader));
    }

    /**
     * Passes the bytes of a value that is to be rebuilt from them, wherever it is stored or sent. The invariant is that the
     * rebuilt value has the same bytes. This runs constructors, and throws what they do.
     *
     * @throws BadValueException if a constructor would make another value of them
     */
    public byte[] requireFaithful(Codec codec, byte[] bytes) {
        if (mayAlter(codec) && !Version4.rulesApply() && !Arrays.equals(bytes, codec.toBytes(codec.fromBytes(bytes)))) {
            List<String> suspects = Evolution.recordsIn(
                    codec,
                    evolution.givesBytesToAConstructor(codec) ? sandbox::hasOwnConstructor : sandbox::altersArguments);
            throw BadValueException.changedBy(String.join(" or ", suspects));
        }
        return bytes;
    }

    /** Whether a constructor assigns to a shard key or to a part of it. {@code component} is the argument's, if any. */
    boolean assignsTo(@Nullable RecordComponent component, Class<?> key) {
        return (component != null && sandbox.assignsTo(component))
                || (key.isRecord()
                        && Arrays.stream(key.getRecordComponents()).anyMatch(part -> assignsTo(part, part.getType())));
    }

    boolean mayRefuse(Codec reader, Codec other) {
        return !reader.cannotRead(other).isEmpty() || evolution.mayRefuse(reader, other);
    }

    public Evolution evolution() {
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

    /** If the innermost run is halted, throws an error that must be left to reach {@link ServiceMethod#run}. */
    public void proceed() {
        Meter.current().proceed();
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

    /**
     * {@link #metered}, for work that tries service code out. Returns whatever that code throws, of any class, or {@link OverBudget}.
     * Null if the work succeeds.
     */
    public @Nullable Throwable failureOf(Allowance allowance, Supplier<@Nullable Object> work) {
        try {
            metered(allowance, work);
            return null;
        } catch (Throwable thrown) {
            return PlatformError.ruledOut(thrown);
        }
    }

    Codecs codecs() {
        return codecs;
    }

    @Override
    public String toString() {
        return name;
    }
}
