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
 * {@code cx.scanPrefix(LOANS, 10, member)}, also through static helpers and lambdas. A table that is passed around or read in any other way is left out, and so is one that cannot be followed.
 */
public final class KeyedLookups {
    private static final String TABLE = Bytecode.API + "Table";
    private static final String TABLE_TYPE = "L" + TABLE + ";";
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

    /** An instruction, in its method. */
    private record Place(Code code, AbstractInsnNode instruction) {}

    private record Followed(Code code, String table, Map<Integer, Argument> fixed) {}

    private final Classes classes;
    private final Map<String, List<Lookup>> byField = new TreeMap<>();
    private final Map<Code, KeyTracer> tracers = new HashMap<>();
    private final Set<String> otherwiseUsed = new HashSet<>();
    private final Set<Followed> followed = new HashSet<>();

    /** Where each static method is called or named, other than for a call or a message to the shard of its key. */
    private final Map<Code, List<Place>> callers = new HashMap<>();

    private KeyedLookups(Classes classes) {
        this.classes = classes;
    }

    /** By a table's static field, as its class's name, a dot and its own. */
    static Map<String, List<Lookup>> in(Classes classes) {
        var search = new KeyedLookups(classes);
        var graph = new CallGraph(classes, "");
        graph.all().forEach(code -> code.method().instructions.forEach(each -> search.noteCall(graph, code, each)));
        graph.all().forEach(code -> code.method().instructions.forEach(each -> search.noteTable(code, each)));
        search.byField.keySet().removeAll(search.otherwiseUsed);
        return search.byField;
    }

    private void noteCall(CallGraph graph, Code code, AbstractInsnNode instruction) {
        MethodInsnNode call = CallGraph.callOf(instruction);
        if (call != null && call.getOpcode() == Opcodes.INVOKESTATIC && !isLinkByKey(instruction)) {
            graph.targets(call)
                    .forEach(callee -> callers.computeIfAbsent(callee, _ -> new ArrayList<>())
                            .add(new Place(code, instruction)));
        }
    }

    private void noteTable(Code code, AbstractInsnNode instruction) {
        if (!(instruction instanceof FieldInsnNode field) || !field.desc.equals(TABLE_TYPE)) {
            return;
        }
        String table = nameOf(field.owner, field);
        MethodInsnNode use =
                field.getOpcode() == Opcodes.GETSTATIC ? tracerOf(code).callThatTakes(field) : null;
        boolean made = field.getOpcode() == Opcodes.PUTSTATIC
                && new Flow(code.method()).before(field) instanceof MethodInsnNode maker
                && maker.owner.equals(TABLE);
        if (use != null && takesTable(use)) {
            if (!use.name.equals("put") && !use.name.equals("delete")) {
                follow(code, table, tracerOf(code).fixedPartsOf(use));
            }
        } else if (!made) {
            otherwiseUsed.add(table);
        }
        // The field may be an ancestor's.
        classes.ancestry(field.owner).stream()
                .filter(owner -> !owner.equals(field.owner))
                .forEach(owner -> otherwiseUsed.add(nameOf(owner, field)));
    }

    /** Takes a read out to each service method that leads to it. A link that is not by key passes no argument here. */
    private void follow(Code code, String table, Map<Integer, Argument> fixed) {
        if (fixed.isEmpty()) {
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
            for (Place caller : callers.getOrDefault(code, List.of())) {
                follow(caller.code(), table, tracerOf(caller.code()).fixedPartsOf(caller.instruction(), fixed));
            }
        }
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
