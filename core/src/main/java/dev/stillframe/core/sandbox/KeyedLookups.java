package dev.stillframe.core.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the tables that a jar's code only ever reads by a service method's own argument, as in {@code cx.get(BOOKS, isbn)}. A
 * table that is scanned, passed around or read in any other way is left out, and so is one that cannot be followed.
 */
public final class KeyedLookups {
    private static final String TABLE = Bytecode.API + "Table";
    private static final String TABLE_TYPE = "L" + TABLE + ";";
    private static final Set<String> BY_KEY = Set.of("ask", "askEach", "call", "send", "sendAt");
    private static final int ARGUMENT_SLOT = 1;

    /**
     * One {@code get}, in a static method that no code runs in another shard than its key's, as a helper or by {@code askAll} and the like.
     *
     * @param accessor the method of the argument that gives the key, or empty if the argument is the key
     */
    public record Lookup(String className, String method, String descriptor, String accessor) {}

    private final Classes classes;
    private final Map<String, List<Lookup>> byField = new TreeMap<>();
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
            Flow flow = new Flow(method);
            MethodInsnNode use = field.getOpcode() == Opcodes.GETSTATIC ? Flow.callThatTakes(field) : null;
            String accessor = use != null && isPlatform(use, "get") ? accessorOfKey(method, flow, field, use) : null;
            if (accessor != null) {
                byField.computeIfAbsent(nameOf(field.owner, field), _ -> new ArrayList<>())
                        .add(new Lookup(Bytecode.javaName(type.name), method.name, method.desc, accessor));
            }
            boolean made = field.getOpcode() == Opcodes.PUTSTATIC
                    && flow.before(field) instanceof MethodInsnNode maker
                    && maker.owner.equals(TABLE);
            if (accessor == null && !made && !(use != null && (isPlatform(use, "put") || isPlatform(use, "delete")))) {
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

    /** Null unless the key is the method's argument, or what a method of that returns. */
    private static @Nullable String accessorOfKey(
            MethodNode method, Flow flow, FieldInsnNode table, MethodInsnNode get) {
        AbstractInsnNode at = flow.after(table);
        if (!Bytecode.has(method.access, Opcodes.ACC_STATIC)
                || !(at instanceof VarInsnNode load && load.var == ARGUMENT_SLOT)
                || Arrays.stream(method.instructions.toArray()).anyMatch(KeyedLookups::setsArgument)) {
            return null;
        }
        String accessor = "";
        at = flow.after(load);
        if (at instanceof MethodInsnNode call
                && call.getOpcode() == Opcodes.INVOKEVIRTUAL
                && call.desc.startsWith("()")) {
            accessor = call.name;
            at = flow.after(call);
        }
        if (at instanceof MethodInsnNode call && isBoxing(call)) {
            at = flow.after(call);
        }
        return get.equals(at) ? accessor : null;
    }

    private static boolean setsArgument(AbstractInsnNode instruction) {
        return switch (instruction) {
            case IincInsnNode increment -> increment.var == ARGUMENT_SLOT;
            case VarInsnNode use -> use.var == ARGUMENT_SLOT && use.getOpcode() >= Opcodes.ISTORE;
            default -> false;
        };
    }

    /** Or the like of {@code String.valueOf(id)}, which gives a key of another type than the argument's. */
    private static boolean isBoxing(MethodInsnNode call) {
        return call.owner.startsWith("java/lang/") && call.name.equals("valueOf") && call.desc.charAt(2) == ')';
    }

    private static boolean isPlatform(MethodInsnNode call, String name) {
        return call.owner.startsWith(Bytecode.API) && call.name.equals(name) && call.desc.startsWith("(" + TABLE_TYPE);
    }

    private static String nameOf(String owner, FieldInsnNode field) {
        return Bytecode.javaName(owner) + "." + field.name;
    }
}
