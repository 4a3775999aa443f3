package dev.stillframe.core.sandbox;

import dev.stillframe.core.sandbox.CallGraph.Code;
import dev.stillframe.core.sandbox.KeyTracer.Argument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the tables that a jar's code only ever reads by a service method's own argument, as in {@code cx.get(BOOKS, isbn)} or
 * {@code cx.scanPrefix(LOANS, 10, member)}, also through helpers and lambdas. A table that is read in any other way is left
 * out, and so is one that cannot be followed.
 */
public final class KeyedLookups {
    private static final String TABLE = Bytecode.API + "Table";
    static final String TABLE_TYPE = "L" + TABLE + ";";
    private static final Set<String> ROOTS = Set.of(Bytecode.OBJECT, "java/lang/Record");
    private static final Set<String> OF_ANY_OBJECT =
            Set.of("<init>", "equals", "hashCode", "toString", "clone", "finalize");

    /** Stands for a use that may find any row. */
    private static final Set<Map<Integer, Argument>> ANY_READ = Set.of(Map.of());

    private static final Set<String> BY_KEY = Set.of("ask", "askEach", "call", "send", "sendAt");

    /** Stands for a whole key, among the places of a key's components. */
    public static final int WHOLE = KeyTracer.WHOLE;

    /**
     * One read that a method leads to, which no code runs in another shard than its key's, by {@code askAll} and the like.
     *
     * @param accessors for each part that all the keys which it can find have in common, the method of the argument that gives
     *     it, or nothing if it is the argument
     */
    public record Lookup(String className, String method, String descriptor, Map<Integer, String> accessors) {}

    /** An instruction in its method, and the call that it makes or stands for. */
    private record Place(Code code, AbstractInsnNode instruction, MethodInsnNode call) {}

    private record Followed(Code code, String table, Map<Integer, Argument> fixed) {}

    private record Parameter(Code code, int number) {}

    private final Classes classes;
    private final CallGraph graph;
    private final Map<String, List<Lookup>> byField = new TreeMap<>();
    private final Map<Code, KeyTracer> tracers = new HashMap<>();
    private final Set<String> otherwiseUsed = new HashSet<>();
    private final Set<Followed> followed = new HashSet<>();

    private final Map<Parameter, Set<Map<Integer, Argument>>> readsOfParameters = new HashMap<>();

    /** By name and descriptor, where methods are called or named, other than for a call or a message to the shard of their key. */
    private final Map<String, List<Place>> callers = new HashMap<>();

    private KeyedLookups(Classes classes) {
        this.classes = classes;
        this.graph = new CallGraph(classes, "");
    }

    /** By a table's static field, as its class's name, a dot and its own. */
    static Map<String, List<Lookup>> in(Classes classes) {
        var search = new KeyedLookups(classes);
        List<Code> all = search.graph.all();
        all.forEach(code -> code.method().instructions.forEach(each -> search.noteCall(code, each)));
        all.forEach(code -> code.method().instructions.forEach(each -> search.noteTable(code, each)));
        search.byField.keySet().removeAll(search.otherwiseUsed);
        return search.byField;
    }

    private void noteCall(Code code, AbstractInsnNode instruction) {
        MethodInsnNode call = CallGraph.callOf(instruction);
        if (call != null && !isLinkByKey(instruction)) {
            callers.computeIfAbsent(call.name + call.desc, _ -> new ArrayList<>())
                    .add(new Place(code, instruction, call));
        }
    }

    private void noteTable(Code code, AbstractInsnNode instruction) {
        if (!(instruction instanceof FieldInsnNode field) || !field.desc.equals(TABLE_TYPE)) {
            return;
        }
        String table = nameOf(field.owner, field);
        boolean made = field.getOpcode() == Opcodes.PUTSTATIC
                && new Flow(code.method()).before(field) instanceof MethodInsnNode maker
                && maker.owner.equals(TABLE);
        if (field.getOpcode() == Opcodes.GETSTATIC) {
            readsOf(code, field).forEach(fixed -> follow(code, table, fixed));
        } else if (!made) {
            otherwiseUsed.add(table);
        }
        // The field may be an ancestor's.
        classes.ancestry(field.owner).stream()
                .filter(owner -> !owner.equals(field.owner))
                .forEach(owner -> otherwiseUsed.add(nameOf(owner, field)));
    }

    /** The fixed parts of each read of the table that an instruction pushes, there or in the methods to which it is passed. */
    private Set<Map<Integer, Argument>> readsOf(Code code, AbstractInsnNode push) {
        KeyTracer tracer = tracerOf(code);
        KeyTracer.Use use = tracer.useOf(push);
        MethodInsnNode call = use == null ? null : CallGraph.callOf(use.call());
        if (use == null || call == null) {
            return ANY_READ;
        }
        if (use.call() instanceof MethodInsnNode && use.operand() == 1 && takesTable(call)) {
            return call.name.equals("put") || call.name.equals("delete") ? Set.of() : Set.of(tracer.fixedPartsOf(call));
        }
        // An instance method may be the JDK's, or a lambda.
        List<Code> callees =
                call.getOpcode() == Opcodes.INVOKESTATIC ? graph.targets(call).toList() : List.of();
        return callees.size() != 1
                ? ANY_READ
                : readsOf(new Parameter(callees.getFirst(), use.operand())).stream()
                        .map(fixed -> tracer.fixedPartsOf(use.call(), fixed))
                        .collect(Collectors.toSet());
    }

    /** One that is passed in a circle is not followed. */
    private Set<Map<Integer, Argument>> readsOf(Parameter table) {
        if (readsOfParameters.putIfAbsent(table, ANY_READ) == null) {
            List<AbstractInsnNode> loads = tracerOf(table.code()).loadsOfTable(table.number());
            if (loads != null) {
                Set<Map<Integer, Argument>> reads = new HashSet<>();
                loads.forEach(load -> reads.addAll(readsOf(table.code(), load)));
                readsOfParameters.put(table, reads);
            }
        }
        return readsOfParameters.getOrDefault(table, ANY_READ);
    }

    /** Takes a read out to each service method that leads to it. A link that is not by key passes no argument here. */
    private void follow(Code code, String table, Map<Integer, Argument> fixed) {
        if (fixed.isEmpty() || mayBeCalledByTheJdk(code)) {
            otherwiseUsed.add(table);
        } else if (followed.add(new Followed(code, table, fixed))) {
            if (code.isServiceMethod()) {
                Map<Integer, String> accessors = fixed.entrySet().stream()
                        .filter(part -> part.getValue().parameter() == 1)
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, part -> part.getValue().accessor()));
                byField.computeIfAbsent(table, _ -> new ArrayList<>())
                        .add(new Lookup(
                                Bytecode.javaName(code.type().name),
                                code.method().name,
                                code.method().desc,
                                accessors));
            }
            for (Place caller : callers.getOrDefault(code.method().name + code.method().desc, List.of())) {
                if (graph.targets(caller.call()).anyMatch(code::equals)) {
                    follow(caller.code(), table, tracerOf(caller.code()).fixedPartsOf(caller.instruction(), fixed));
                }
            }
        }
    }

    /** Whether it may override a method of the JDK, also as the ancestor of another class. */
    private boolean mayBeCalledByTheJdk(Code code) {
        return !code.isStatic()
                && (OF_ANY_OBJECT.contains(code.method().name)
                        || classes.all().stream()
                                .map(type -> classes.ancestry(type.name))
                                .filter(line -> line.contains(code.type().name))
                                .flatMap(Set::stream)
                                .anyMatch(type -> classes.get(type) == null && !ROOTS.contains(type)));
    }

    private KeyTracer tracerOf(Code code) {
        return tracers.computeIfAbsent(code, _ -> new KeyTracer(classes, code.type(), code.method()));
    }

    /** Whether it names a method for a call or a message that goes to the shard of its key. A callback goes to the sender. */
    private static boolean isLinkByKey(AbstractInsnNode instruction) {
        if (!CallGraph.isLink(instruction)
                || ((InvokeDynamicInsnNode) instruction).desc.endsWith("L" + Bytecode.API + "Callback;")) {
            return false;
        }
        MethodInsnNode use = Flow.callThatTakes(instruction);
        return use != null && use.owner.startsWith(Bytecode.API) && BY_KEY.contains(use.name);
    }

    private static boolean takesTable(MethodInsnNode call) {
        return call.owner.startsWith(Bytecode.API) && call.desc.startsWith("(" + TABLE_TYPE);
    }

    private static String nameOf(String owner, FieldInsnNode field) {
        return Bytecode.javaName(owner) + "." + field.name;
    }
}
