package dev.stillframe.core.sandbox;

import dev.stillframe.api.Context;
import dev.stillframe.api.Outcome;
import dev.stillframe.core.codec.ServiceCode;
import dev.stillframe.core.sandbox.guest.MeteredMap;
import dev.stillframe.core.sandbox.guest.ZoneTable;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;

/** One jar's classes: checked, rewritten and loaded. */
public final class Sandbox implements ServiceCode {
    // For hashing the members of one set. They are no limits of the cluster, since all nodes must agree on what a set
    // finds.
    private static final long HASHING_STEPS = 50_000_000;
    private static final long HASHING_BYTES = 64 << 20;

    private static final Entry SUPPLIER = new Entry() {
        @Override
        public @Nullable Object invoke(@Nullable Context cx, @Nullable Object work, @Nullable Outcome<?> outcome) {
            return work instanceof Supplier<?> supplier ? supplier.get() : null;
        }
    };

    /** What the JVM keeps for a class, with the codecs that are generated for it, against the size of its file. */
    private static final int LOADED_BYTES_PER_BYTE = 8;

    private static final String METERED = Bytecode.javaName(Bytecode.GUEST) + "Metered";

    private final SandboxLoader loader;
    private final List<Link> links;
    private final List<Class<?>> classes = new ArrayList<>();
    private final Class<?> application;

    /** The records with constructors of their own, and the components that each assigns to. */
    private final Map<String, Set<String>> constructing;

    /** The records with a hand-written {@code equals}. */
    private final Set<String> comparing;

    private final ApiCalls apiCalls;
    private final long codeBytes;

    /** Until they are taken. */
    private @Nullable Fingerprints fingerprints;

    private Sandbox(
            SandboxLoader loader,
            Classes reached,
            Rewriter rewriter,
            Map<String, Set<String>> constructing,
            Set<String> comparing,
            ApiCalls apiCalls)
            throws ReflectiveOperationException {
        this.constructing = constructing;
        this.comparing = comparing;
        this.apiCalls = apiCalls;
        this.codeBytes = loader.fileBytes() * LOADED_BYTES_PER_BYTE
                + loader.zoneRules().map(ZoneTable::heapBytes).orElse(0L);
        this.loader = loader;
        this.links = rewriter.links();
        this.fingerprints = new Fingerprints(
                reached,
                loader,
                rewriter.lambdaSites(),
                apiCalls.wrapsSetOrMap(),
                loader.zoneRules().map(ZoneTable::hash).orElse(""));
        for (ClassNode type : reached.all()) {
            classes.add(loader.loadClass(Bytecode.javaName(type.name)));
        }
        this.application = loader.loadClass(Bytecode.javaName(reached.root()));
    }

    /** Loads a jar without running any of it, or adds to {@code problems} and returns null. */
    public static @Nullable Sandbox open(byte[] jar, Problems problems) {
        SortedMap<String, byte[]> files;
        try {
            files = JarReader.classFiles(jar);
        } catch (IOException e) {
            problems.add("the jar", "cannot be read: " + e.getMessage());
            return null;
        }
        Classes reached = Classes.reach(files, problems);
        if (reached == null || problems.any()) {
            return null;
        }
        Map<String, Set<String>> constructing = reached.all().stream()
                .filter(Records::hasOwnConstructor)
                .collect(Collectors.toUnmodifiableMap(
                        type -> Bytecode.javaName(type.name), Records::assignedComponents));
        Set<String> comparing = reached.all().stream()
                .filter(Records::hasOwnEquals)
                .map(type -> Bytecode.javaName(type.name))
                .collect(Collectors.toUnmodifiableSet());
        ApiCalls apiCalls = ApiCalls.in(reached);
        var rewriter = new Rewriter(reached, problems);
        Map<String, byte[]> rewritten = rewriter.rewrite();
        ZoneTable zones = problems.any() ? null : JarZones.of(jar, reached, problems);
        if (problems.any()) {
            return null;
        }
        try {
            return new Sandbox(
                    new SandboxLoader(rewritten, enclosing(reached, files), zones),
                    reached,
                    rewriter,
                    constructing,
                    comparing,
                    apiCalls);
        } catch (ReflectiveOperationException | LinkageError e) {
            problems.add("the jar", "cannot be loaded: " + e);
            return null;
        }
    }

    /** Whether a class file is marked {@code @Application}. */
    public static boolean isApplication(byte[] classFile) {
        return Classes.isApplication(classFile);
    }

    /** Whether this is where a stack, read from its top, leaves a service's method for the platform that ran it. */
    public static boolean isAboveServiceCode(StackTraceElement frame) {
        return frame.getClassName().contains(Entries.INFIX)
                || frame.getClassName().equals(Sandbox.class.getName());
    }

    /** The class marked {@code @Application}. */
    public Class<?> application() {
        return application;
    }

    @Override
    public boolean hasOwnEquals(Class<?> record) {
        return comparing.contains(record.getName());
    }

    @Override
    public boolean mayKeepComparator(Class<?> record) {
        return apiCalls.wrapsSetOrMap() && altersArguments(record);
    }

    @Override
    public Map<Object, Integer> placesOf(List<?> members) {
        Meter.current().proceed();
        Map<Object, Integer> places = new MeteredMap<>();
        var apart = new Balance(HASHING_STEPS, HASHING_BYTES);
        Object made = metered(apart, () -> {
            for (int i = 0; i < members.size(); i++) {
                places.putIfAbsent(members.get(i), i);
            }
            return places;
        });
        if (made == Meter.HALTED) {
            throw Meter.current().exceed(Objects.requireNonNull(apart.exceeded));
        }
        return places;
    }

    @Override
    public boolean hasOwnConstructor(Class<?> record) {
        return !isServiceCode(record) || constructing.containsKey(record.getName());
    }

    /** Whether one of the application's records may keep other values than it is given. */
    public boolean altersArguments(Class<?> record) {
        return !constructing.getOrDefault(record.getName(), Set.of()).isEmpty();
    }

    /** The same of one component. */
    public boolean assignsTo(RecordComponent component) {
        return constructing
                .getOrDefault(component.getDeclaringRecord().getName(), Set.of())
                .contains(component.getName());
    }

    /** Empty unless it names a time zone. */
    public String editionOfZones() {
        return loader.zoneRules().map(ZoneTable::edition).orElse("");
    }

    public ApiCalls apiCalls() {
        return apiCalls;
    }

    /** An estimate of the memory that the classes take. */
    public long codeBytes() {
        return codeBytes;
    }

    public List<Link> links() {
        return links;
    }

    /** The JDK's collection that a metered one stands for, or else the class itself. */
    public static Class<?> asDeclared(Class<?> type) {
        return type.getName().startsWith(METERED) && !type.isMemberClass() ? type.getSuperclass() : type;
    }

    /** Whether a class is an application's own. */
    public static boolean isServiceCode(Class<?> type) {
        return type.getClassLoader() instanceof SandboxLoader;
    }

    /** Makes a method's entry. Every method that a link names needs one before any code runs. */
    public Entry entry(Method method, @Nullable RecordComponent shardKey) {
        try {
            return (Entry) loader.define(Entries.generate(method, shardKey))
                    .getField(Entries.INSTANCE)
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a generated entry is broken", e);
        }
    }

    /** Runs every static initializer now, so that no later run pays for one, and checks what they made. */
    public void initialize(Balance balance, Problems problems) {
        Objects.requireNonNull(fingerprints).initialized(new Statics(this, problems).initialize(classes, balance));
    }

    /** Once, after {@link #initialize}. */
    public Fingerprints takeFingerprints() {
        Fingerprints taken = Objects.requireNonNull(fingerprints);
        fingerprints = null;
        return taken;
    }

    /** Runs platform code that may call service code. Returns {@link Meter#HALTED} if the balance runs out. */
    public @Nullable Object metered(Balance balance, Supplier<?> work) {
        return Meter.current().run(SUPPLIER, null, work, null, balance);
    }

    /** Of the classes that cannot run, only those that enclose one that can are worth their memory. */
    private static Map<String, byte[]> enclosing(Classes reached, Map<String, byte[]> files) {
        Map<String, byte[]> enclosing = new HashMap<>();
        for (ClassNode type : reached.all()) {
            for (int end = type.name.indexOf('$'); end > 0; end = type.name.indexOf('$', end + 1)) {
                String outer = type.name.substring(0, end);
                if (reached.get(outer) == null && files.containsKey(outer)) {
                    enclosing.put(outer, files.get(outer));
                }
            }
        }
        return enclosing;
    }
}
