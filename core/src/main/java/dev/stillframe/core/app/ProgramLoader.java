package dev.stillframe.core.app;

import dev.stillframe.api.Application;
import dev.stillframe.api.Index;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.ServiceMethod.Kind;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.UnsupportedTypeException;
import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.sandbox.Balance;
import dev.stillframe.core.sandbox.Entry;
import dev.stillframe.core.sandbox.Fingerprints;
import dev.stillframe.core.sandbox.Link;
import dev.stillframe.core.sandbox.Meter;
import dev.stillframe.core.sandbox.NarrowText;
import dev.stillframe.core.sandbox.Problems;
import dev.stillframe.core.sandbox.Sandbox;
import java.lang.annotation.AnnotationFormatError;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Turns a jar into a {@link Program}, in stages that each report every problem they find. */
final class ProgramLoader {
    // Fixed, not limits of the cluster: a jar that one node accepts, every node and every verifier must load.
    private static final long INITIALIZER_STEPS = 50_000_000;
    static final long INITIALIZER_BYTES = 64 << 20;

    /** No bound in effect: an accepted jar's initializers are known to end, whatever their work has come to cost since. */
    static final int ACCEPTED_LEEWAY = 1 << 20;

    private final Sandbox sandbox;
    private final Problems problems;
    private final Map<Signature, Entry> entries = new HashMap<>();
    private final Set<Signature> linked = new HashSet<>();
    private final IdentityHashMap<Table<?, ?>, TableType> tables = new IdentityHashMap<>();

    private List<String> outline = List.of();
    private int reads;

    private ProgramLoader(Sandbox sandbox, Problems problems) {
        this.sandbox = sandbox;
        this.problems = problems;
    }

    static Program load(byte[] jar, int spread, int leeway) throws InvalidApplication {
        return load(jar, spread, leeway, leeway * INITIALIZER_BYTES);
    }

    static Program load(byte[] jar, int spread, int leeway, long mostBytes) throws InvalidApplication {
        var problems = new Problems();
        if (spread < 1) {
            problems.add("the spread", "must be at least 1");
        }
        Sandbox sandbox = Sandbox.open(jar, problems);
        try {
            if (sandbox != null) {
                return new ProgramLoader(sandbox, problems).load(spread, leeway, mostBytes);
            }
        } catch (RuntimeException | LinkageError | AnnotationFormatError e) {
            // Reflection finds a missing class or a malformed attribute only when it gets there.
            problems.add("the jar", "cannot be loaded: " + e);
        }
        throw new InvalidApplication(problems.list());
    }

    private Program load(int spread, int leeway, long mostBytes) throws InvalidApplication {
        Application application = sandbox.application().getAnnotation(Application.class);
        Declaration.checkName(sandbox.application().getName(), application.name(), problems);
        List<Declaration> declared = Declaration.of(application, spread, problems);
        outline = declared.stream()
                .map(service -> service.name() + " (shards = " + service.shards() + ")")
                .toList();
        sandbox.links().forEach(link -> resolve(link, declared));
        endStage();

        for (Declaration service : declared) {
            service.methods()
                    .forEach(method -> entries.put(method, sandbox.entry(method.method(), method.keyComponent())));
        }
        var left = new Balance(leeway * INITIALIZER_STEPS, mostBytes);
        // A jar has the same constants for its whole life, under every release and in every verifier.
        left.olderRules = true;
        var narrow = new NarrowText(leeway * INITIALIZER_BYTES - mostBytes);
        left.narrowText = narrow;
        Meter.current().hasParsedNamesOfZones = false;
        boolean changed = Version1.matters(() -> sandbox.initialize(left, problems));
        if (problems.any()) {
            throw new InvalidApplication(problems.list(), left.exceeded != null, outline);
        }

        long bytes = sandbox.codeBytes() + mostBytes + narrow.creditBytes() - left.bytes;
        var program = new Program(
                application.name(),
                sandbox,
                bytes,
                bytes - narrow.savedBytes(),
                outline,
                changed,
                Meter.current().hasParsedNamesOfZones);
        var services = new LinkedHashMap<Class<?>, ServiceType>();
        int slot = 0;
        for (Declaration declaration : declared) {
            Class<?> type = declaration.type();
            List<String> boundBy = type.getAnnotation(Service.class).reshardable()
                    ? List.of()
                    : sandbox.apiCalls().numbersOfShardsOf(type);
            var service = new ServiceType(
                    program,
                    declaration.name(),
                    declaration.shards(),
                    slot,
                    boundBy,
                    sandbox.apiCalls().mayUpdate(type));
            List<ServiceMethod> methods = methods(declaration, service);
            List<TableType> own = tables(declaration, service);
            service.define(methods, own, indexes(type, own));
            checkBackfills(declaration, service);
            services.put(type, service);
            slot += service.shards();
        }
        endStage();
        program.define(services);
        addRowMethods(program);
        Fingerprints fingerprints = sandbox.takeFingerprints();
        services.values()
                .forEach(service -> service.declaredTables().forEach(table -> table.takeFingerprints(fingerprints)));
        return program;
    }

    private void addRowMethods(Program program) {
        try {
            for (ServiceType service : program.services()) {
                service.addRowMethods(() -> reads++);
            }
        } catch (UnsupportedTypeException e) {
            throw new IllegalStateException("they take only the platform's own types", e);
        }
    }

    private void endStage() throws InvalidApplication {
        if (problems.any()) {
            throw new InvalidApplication(problems.list(), false, outline);
        }
    }

    private void resolve(Link link, List<Declaration> services) {
        for (Declaration service : services) {
            for (Signature signature : service.methods()) {
                if (names(link, signature.method())) {
                    linked.add(signature);
                    return;
                }
            }
        }
        problems.add(
                link.site(),
                link.className() + "::" + link.method() + " is not a service method; it must be public static, take a"
                        + " Read or an Update first, and belong to a service that @Application lists");
    }

    private static boolean names(Link link, Method method) {
        return link.method().equals(method.getName())
                && link.className().equals(method.getDeclaringClass().getName())
                && link.descriptor()
                        .equals(MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                                .descriptorString());
    }

    private List<ServiceMethod> methods(Declaration declaration, ServiceType service) {
        List<ServiceMethod> methods = new ArrayList<>();
        for (Signature signature : declaration.methods()) {
            try {
                Entry entry = Objects.requireNonNull(entries.get(signature));
                methods.add(new ServiceMethod(
                        service,
                        signature,
                        entry,
                        linked.contains(signature),
                        signature.kind() == Kind.READ ? reads++ : 0));
            } catch (UnsupportedTypeException e) {
                problems.add(Signature.where(signature.method()), String.valueOf(e.getMessage()));
            }
        }
        return methods;
    }

    private void checkBackfills(Declaration declaration, ServiceType service) {
        for (Signature signature : declaration.methods()) {
            ServiceMethod method = service.method(signature.name());
            String problem = method == null || signature.backfilled() == null
                    ? null
                    : signature.backfillProblem(method.backfilled(), method.isLinked());
            if (problem != null) {
                problems.add(Signature.where(signature.method()), problem);
            }
        }
    }

    private List<TableType> tables(Declaration declaration, ServiceType service) {
        Class<?> type = declaration.type();
        Codecs codecs = service.program().codecs();
        List<TableType> own = new ArrayList<>();
        declaredTables(type).forEach((name, table) -> {
            String where = type.getName() + ", table " + name;
            try {
                KeyCodec key = table.isKeyWidened()
                        ? Codecs.keyOf(codecs.ofFormerInt(table.keyType()))
                        : codecs.keyOf(table.keyType());
                Codec value =
                        table.isValueWidened() ? codecs.ofFormerInt(table.valueType()) : codecs.of(table.valueType());
                var tableType = new TableType(service, own.size(), table, key, value, null);
                own.add(tableType);
                TableType earlier = tables.put(table, tableType);
                if (earlier != null) {
                    problems.add(where, "is also " + earlier + "; each service needs a Table.of of its own");
                }
                RowOwner owner = tableType.owner();
                if (owner != null) {
                    owner.requireAgreement(declaration.methods());
                    tableType.addGapRead(reads++);
                }
            } catch (UnsupportedTypeException | IllegalArgumentException e) {
                problems.add(where, String.valueOf(e.getMessage()));
            }
        });
        return own;
    }

    @SuppressWarnings("ReferenceEquality") // Two fields may hold one table.
    private Map<String, Table<?, ?>> declaredTables(Class<?> type) {
        var byName = new TreeMap<String, Table<?, ?>>();
        for (Field field : staticFields(type, Table.class)) {
            String where = type.getName() + "." + field.getName();
            if (!(read(field) instanceof Table<?, ?> table)
                    || table.name() == null
                    || table.name().isEmpty()) {
                problems.add(where, "needs a table with a name");
            } else if (byName.computeIfAbsent(table.name(), _ -> table) != table) {
                problems.add(where, "is one of two tables named " + table.name() + "; rename one");
            }
        }
        return byName;
    }

    private List<IndexType> indexes(Class<?> type, List<TableType> own) {
        List<IndexType> indexes = new ArrayList<>();
        declaredIndexes(type).forEach((name, index) -> {
            String where = type.getName() + ", index " + name;
            TableType table = tables.get(index.table());
            Declaration.checkName(where, String.valueOf(index.name()), problems);
            if (table == null || !own.contains(table)) {
                problems.add(
                        where,
                        "is of a table that is in no field of this service; declare the table in one, and then its index in another");
            } else if (own.stream().anyMatch(each -> each.name().contains(IndexType.SEPARATOR))) {
                problems.add(
                        where, "cannot be in a service that has a table with " + IndexType.SEPARATOR + " in its name");
            } else {
                try {
                    indexes.add(new IndexType(table, index, own.size() + 2 * indexes.size(), () -> reads++));
                    table.add(indexes.getLast());
                } catch (UnsupportedTypeException | IllegalArgumentException e) {
                    problems.add(where, String.valueOf(e.getMessage()));
                }
            }
        });
        return indexes;
    }

    @SuppressWarnings("ReferenceEquality") // Two fields may hold one index.
    private Map<String, Index<?, ?, ?>> declaredIndexes(Class<?> type) {
        var byName = new TreeMap<String, Index<?, ?, ?>>();
        for (Field field : staticFields(type, Index.class)) {
            String where = type.getName() + "." + field.getName();
            if (!(read(field) instanceof Index<?, ?, ?> index) || index.keyType() == null || index.function() == null) {
                problems.add(where, "needs an index with a type and a function");
            } else if (byName.computeIfAbsent(index.toString(), _ -> index) != index) {
                problems.add(where, "is one of two indexes named " + index + "; rename one");
            }
        }
        return byName;
    }

    private static List<Field> staticFields(Class<?> owner, Class<?> type) {
        return Arrays.stream(owner.getDeclaredFields())
                .filter(field -> field.getType() == type && Modifier.isStatic(field.getModifiers()))
                .toList();
    }

    private static Object read(Field field) {
        try {
            field.setAccessible(true);
            return field.get(null);
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }
}
