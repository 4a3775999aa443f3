package dev.stillframe.core.sandbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the tables that a jar's code only ever reads by a service method's own argument, as in {@code cx.get(BOOKS, isbn)} or
 * {@code cx.scanPrefix(LOANS, 10, member)}. A table that is passed around or read in any other way is left out, and so is one that cannot be followed.
 */
public final class KeyedLookups {
    private static final String TABLE = Bytecode.API + "Table";
    private static final String TABLE_TYPE = "L" + TABLE + ";";
    private static final Set<String> BY_KEY = Set.of("ask", "askEach", "call", "send", "sendAt");

    /** Stands for a whole key, among the places of a key's components. */
    public static final int WHOLE = KeyTracer.WHOLE;

    /**
     * One read, in a static method that no code runs in another shard than its key's, as a helper or by {@code askAll} and the like.
     *
     * @param accessors for each part that all the keys which it can find have in common, the method of the argument that gives
     *     it, or nothing if it is the argument
     */
    public record Lookup(String className, String method, String descriptor, Map<Integer, String> accessors) {}

    private final Classes classes;
    private final Map<String, List<Lookup>> byField = new TreeMap<>();
    private final Map<MethodNode, KeyTracer> tracers = new HashMap<>();
    private final Set<String> otherwiseUsed = new HashSet<>();
    private final Set<String> runAnywhere = new HashSet<>();

    private KeyedLookups(Classes classes) {
        this.classes = classes;
    }

    /** By a table's static field, as its class's name, a dot and its own. */
    static Map<String, List<Lookup>> in(Classes classes) {
        var search = new KeyedLookups(classes);
        for (ClassNode type : classes.all()) {
            type.methods.forEach(method -> method.instructions.forEach(each -> search.note(type, method, each)));
        }
        search.byField.keySet().removeAll(search.otherwiseUsed);
        search.byField
                .values()
                .removeIf(lookups -> lookups.stream()
                        .anyMatch(lookup -> search.runAnywhere.contains(lookup.method() + lookup.descriptor())));
        return search.byField;
    }

    private void note(ClassNode type, MethodNode method, AbstractInsnNode instruction) {
        MethodInsnNode call = CallGraph.callOf(instruction);
        if (call != null && call.getOpcode() == Opcodes.INVOKESTATIC && !isLinkByKey(instruction)) {
            runAnywhere.add(call.name + call.desc);
        }
        if (instruction instanceof FieldInsnNode field && field.desc.equals(TABLE_TYPE)) {
            MethodInsnNode use = null;
            Map<Integer, String> accessors = Map.of();
            if (field.getOpcode() == Opcodes.GETSTATIC) {
                KeyTracer tracer = tracers.computeIfAbsent(method, _ -> new KeyTracer(classes, type, method));
                use = tracer.callThatTakes(field);
                accessors = use != null && takesTable(use) ? tracer.fixedPartsOf(use) : Map.of();
            }
            if (!accessors.isEmpty()) {
                byField.computeIfAbsent(nameOf(field.owner, field), _ -> new ArrayList<>())
                        .add(new Lookup(Bytecode.javaName(type.name), method.name, method.desc, accessors));
            }
            boolean made = field.getOpcode() == Opcodes.PUTSTATIC
                    && new Flow(method).before(field) instanceof MethodInsnNode maker
                    && maker.owner.equals(TABLE);
            boolean written = use != null && takesTable(use) && (use.name.equals("put") || use.name.equals("delete"));
            if (accessors.isEmpty() && !made && !written) {
                otherwiseUsed.add(nameOf(field.owner, field));
            }
            // The field may be an ancestor's.
            classes.ancestry(field.owner).stream()
                    .filter(owner -> !owner.equals(field.owner))
                    .forEach(owner -> otherwiseUsed.add(nameOf(owner, field)));
        }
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
