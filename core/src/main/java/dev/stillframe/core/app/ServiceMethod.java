package dev.stillframe.core.app;

import dev.stillframe.api.Atomic;
import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.ReadsOwnService;
import dev.stillframe.api.Recursive;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.Evolution;
import dev.stillframe.core.codec.KeptKey;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.UnsupportedTypeException;
import dev.stillframe.core.sandbox.Entry;
import dev.stillframe.core.sandbox.Faults;
import dev.stillframe.core.sandbox.Meter;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A read, an update or a callback of a service, ready to run. */
public final class ServiceMethod {
    /** What {@link #run} returns if it was halted or ran out of its allowance. */
    public static final Object HALTED = Meter.HALTED;

    private static final Pattern WORD_START = Pattern.compile("(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");

    /** Which context a method takes, and whether an outcome too. */
    public enum Kind {
        READ,
        UPDATE,
        CALLBACK
    }

    /**
     * What picks the shard: a component of the argument, or the whole argument if the name is empty.
     *
     * @param assigned whether a constructor assigns to it or to a part of it
     */
    record Key(String component, KeyCodec codec, boolean isWhole, boolean assigned) {}

    /** What annotations would say of one of the platform's. With {@code keyedByHash}, its entry gives a shard key's hash. */
    record Traits(boolean forAdmins, boolean keyedByHash, boolean atomic) {}

    private final ServiceType service;

    private final Entry entry;
    private final String name;
    private final int number;
    private final Kind kind;
    private final boolean exposed;
    private final boolean adminOnly;
    private final boolean forUsers;
    private final boolean recursive;
    private final boolean readsOwnService;
    private final boolean atomic;
    private final boolean linked;
    private final Codec argument;
    private final Codec result;
    private final Codec reply;
    private final @Nullable String backfilled;
    private final @Nullable Key key;
    private final @Nullable RowList rowList;
    private final KeptKey keptKey;
    private final String readerKey;

    ServiceMethod(ServiceType service, Signature signature, Entry entry, boolean linked, int number)
            throws UnsupportedTypeException {
        Codecs codecs = service.program().codecs();
        Exposed exposure = signature.method().getAnnotation(Exposed.class);
        RecordComponent component = signature.keyComponent();
        Class<?> keyType = signature.keyType();
        this.service = service;

        this.entry = entry;
        this.number = number;
        this.name = signature.name();
        this.kind = signature.kind();
        this.backfilled = signature.backfilled();
        this.exposed = exposure != null || backfilled != null;
        this.adminOnly = exposure != null ? exposure.admin() : backfilled != null;
        this.forUsers = exposure != null && exposure.users();
        this.recursive = signature.method().isAnnotationPresent(Recursive.class);
        this.readsOwnService = signature.method().isAnnotationPresent(ReadsOwnService.class);
        this.atomic = signature.method().isAnnotationPresent(Atomic.class);
        this.linked = linked;
        this.argument = signature.argumentIn(codecs);
        this.result = signature.resultIn(codecs);
        this.reply = signature.replyIn(codecs);
        this.key = keyType == null
                ? null
                : new Key(
                        component == null ? "" : component.getName(),
                        signature.keyWasInt() ? Codecs.keyOf(codecs.ofFormerInt(keyType)) : codecs.keyOf(keyType),
                        component == null,
                        service.program().assignsTo(component, keyType));
        this.rowList = kind == Kind.UPDATE ? RowList.of(service, signature.argument()) : null;
        this.keptKey = service.isSharded() ? keptKeyOf(argument, key, rowList) : KeptKey.NONE;
        this.readerKey = signature.readerKey();
        entry.attachment = this;
    }

    /** One that the platform adds to a service. No client and no service code can name it. */
    ServiceMethod(
            ServiceType service,
            String name,
            Kind kind,
            int number,
            Codec argument,
            Codec result,
            BiFunction<Context, Object, @Nullable Object> code)
            throws UnsupportedTypeException {
        this(service, name, kind, number, argument, result, entryOf(code), new Traits(false, false, false));
    }

    /** One that the platform adds to a service, and that an admin may be allowed to call. */
    ServiceMethod(
            ServiceType service,
            String name,
            Kind kind,
            int number,
            Codec argument,
            Codec result,
            Entry entry,
            Traits traits)
            throws UnsupportedTypeException {
        this.service = service;
        this.entry = entry;
        this.number = number;
        this.name = name;
        this.kind = kind;
        this.backfilled = null;
        this.exposed = traits.forAdmins();
        this.forUsers = false;
        this.adminOnly = traits.forAdmins();
        this.recursive = false;
        this.readsOwnService = false;
        this.atomic = traits.atomic();
        this.linked = false;
        this.argument = argument;
        this.result = result;
        this.reply = service.program().codecs().of(Void.class);
        this.key =
                traits.keyedByHash() ? new Key("", service.program().codecs().keyOf(Long.class), false, false) : null;
        this.rowList = null;
        this.keptKey = KeptKey.NONE;
        this.readerKey = "";
        entry.attachment = this;
    }

    private static Entry entryOf(BiFunction<Context, Object, @Nullable Object> code) {
        return new Entry() {
            @Override
            public @Nullable Object invoke(@Nullable Context cx, @Nullable Object given, @Nullable Outcome<?> outcome) {
                return code.apply(Objects.requireNonNull(cx), Objects.requireNonNull(given));
            }
        };
    }

    private static KeptKey keptKeyOf(Codec argument, @Nullable Key key, @Nullable RowList rowList) {
        if (key != null) {
            return KeptKey.of(argument, key.component());
        }
        return rowList == null ? KeptKey.NONE : rowList.keptKey();
    }

    /** A method's name in URLs and logs: {@code addToCart} is {@code add_to_cart}. */
    public static String nameOf(Method method) {
        return WORD_START.matcher(method.getName()).replaceAll("_").toLowerCase(Locale.ROOT);
    }

    /** The method that a {@code ReadMethod}, {@code UpdateMethod}, {@code UpdateAction} or {@code Callback} names. */
    public static ServiceMethod of(Object reference) {
        if (reference instanceof Entry entry && entry.attachment instanceof ServiceMethod method) {
            return method;
        }
        throw new IllegalArgumentException("expected a reference to a service method, such as Tax::rate");
    }

    /**
     * The class and message of what a run threw, the same on every replica. Use it for anything that is logged or
     * digested: the JVM's own messages vary with its flags and with what it has compiled.
     */
    public static String describe(Throwable thrown) {
        return Faults.describe(thrown);
    }

    /**
     * Runs the method. Whatever it throws, errors included, propagates unchanged. The platform may run another method
     * from inside {@code cx}, with another allowance.
     *
     * @param outcome a callback's; otherwise null
     * @return the result, or {@link #HALTED}, whatever the code did or threw after it was stopped
     */
    public @Nullable Object run(
            Context cx, @Nullable Object argument, @Nullable Outcome<?> outcome, Allowance allowance) {
        return Meter.current().run(entry, cx, argument, outcome, allowance.balance);
    }

    public ServiceType service() {
        return service;
    }

    /** The way into its code, for a caller that has a run of the meter under way. */
    public Entry entry() {
        return entry;
    }

    /** For what {@link Entry#shardKey} gives. Null if it has no shard key. */
    public @Nullable KeyCodec shardKeyCodec() {
        return key == null ? null : key.codec();
    }

    /** The Java name in snake case. */
    public String name() {
        return name;
    }

    /** One bit, which few of its application's other reads share. */
    public int bit() {
        return 1 << (number % Integer.SIZE);
    }

    /** An application's reads are numbered from 0. */
    public int number() {
        return number;
    }

    public Kind kind() {
        return kind;
    }

    public boolean exposed() {
        return exposed;
    }

    public boolean adminOnly() {
        return adminOnly;
    }

    public boolean forUsers() {
        return forUsers;
    }

    public boolean recursive() {
        return recursive;
    }

    public boolean readsOwnService() {
        return readsOwnService;
    }

    public boolean atomic() {
        return atomic;
    }

    /** For the argument, or a callback's context. */
    public Codec argument() {
        return argument;
    }

    public Codec result() {
        return result;
    }

    /** For the value in a callback's outcome. */
    public Codec reply() {
        return reply;
    }

    /** Whether this callback can read what a handler returns. Java lets it name a supertype, whose bytes differ. */
    @SuppressWarnings("ReferenceEquality")
    public boolean takesResultOf(ServiceMethod handler) {
        return reply == handler.result || Evolution.readsAll(reply, handler.result);
    }

    /** Null unless it is a backfill. Its code then takes the rows of this table, and its callers send {@link BackfillStep}s. */
    public @Nullable TableType backfilled() {
        return backfilled == null
                ? null
                : service.declaredTables().stream()
                        .filter(table -> table.name().equals(backfilled))
                        .findAny()
                        .orElse(null);
    }

    /** Null unless it is an update that can take a bulk load. */
    public @Nullable RowList rowList() {
        return rowList;
    }

    /** The component of the argument by which clients pick a reader, or the empty text for the whole argument. */
    public String readerKey() {
        return readerKey;
    }

    public boolean hasShardKey() {
        return key != null;
    }

    /** What constructors must keep of a client's argument. */
    public KeptKey keptKey() {
        return keptKey;
    }

    /** Whether a constructor may make the shard key anything but what a client has typed. A call for which it does is refused. */
    public boolean computesShardKey() {
        return key != null && key.assigned() && service.isSharded();
    }

    /** Which of so many shards an argument picks, or -1 if its key is null or the method has none. */
    public int shardOf(@Nullable Object argument, int shards) {
        if (key == null || argument == null) {
            return -1;
        }
        Object value = key.isWhole() ? argument : entry.shardKey(argument);
        return value == null ? -1 : service.shardOf(key.codec().shardHash(value), shards);
    }

    /** The hash by which an argument's shard key picks a shard, however many there are. */
    public OptionalLong shardKeyHash(@Nullable Object argument) {
        Object value = key == null || argument == null ? null : entry.shardKey(argument);
        return key == null || value == null
                ? OptionalLong.empty()
                : OptionalLong.of(key.codec().shardHash(value));
    }

    @Nullable
    Key key() {
        return key;
    }

    /** Whether code that may run another version, or a message in flight, can name this method. */
    public boolean isLinked() {
        return linked;
    }

    @Override
    public String toString() {
        return service + "." + name;
    }
}
