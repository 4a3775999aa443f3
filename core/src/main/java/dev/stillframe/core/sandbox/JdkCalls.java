package dev.stillframe.core.sandbox;

import static dev.stillframe.core.sandbox.Bytecode.GUEST;
import static dev.stillframe.core.sandbox.Bytecode.callGuest;
import static dev.stillframe.core.sandbox.Bytecode.code;

import java.util.List;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Gives each of a method's uses of the JDK its {@link Treatment}, and hides identity from the language's operators. */
final class JdkCalls {
    static final String CONCAT_FACTORY = "java/lang/invoke/StringConcatFactory";

    private static final Type STRING = Type.getType(String.class);

    /** The collections that are made as a subclass, which keeps the order of insertion and pays for hidden work. */
    private static final Map<String, String> METERED = Map.of(
            "java/util/HashMap",
            GUEST + "MeteredMap",
            "java/util/LinkedHashMap",
            GUEST + "MeteredMap",
            "java/util/HashSet",
            GUEST + "MeteredSet",
            "java/util/LinkedHashSet",
            GUEST + "MeteredSet",
            "java/util/ArrayList",
            GUEST + "MeteredList",
            "java/util/ArrayDeque",
            GUEST + "MeteredDeque",
            "java/util/PriorityQueue",
            GUEST + "MeteredQueue");

    private final MethodNode method;
    private final int firstSpare;

    private JdkCalls(MethodNode method) {
        this.method = method;
        this.firstSpare = method.maxLocals;
    }

    static void rewrite(MethodNode method, Members members) {
        var calls = new JdkCalls(method);
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            switch (instruction) {
                case MethodInsnNode call -> calls.treat(call, members.of(call));
                case InvokeDynamicInsnNode concat
                when concat.bsm.getOwner().equals(CONCAT_FACTORY) -> calls.concatenate(concat);
                case TypeInsnNode creation
                when creation.getOpcode() == Opcodes.NEW ->
                    creation.desc = METERED.getOrDefault(creation.desc, creation.desc);
                case FieldInsnNode field
                when members.of(field.owner, field.name, field.desc) instanceof Treatment.Replaced replaced ->
                    field.owner = GUEST + replaced.guestClass();
                case JumpInsnNode jump
                when comparesReferences(jump) && !calls.isShortcutOfEquals(jump) ->
                    calls.compare(jump, "Values", "same");
                default -> {}
            }
        }
    }

    /**
     * Gives each {@code ==} that {@link #rewrite} has left to the guest class {@code Likeness}. It follows {@link Metering}, so
     * that the method has the price that it has in release 0.2.0.
     */
    static void rewriteShortcutsOfEquals(MethodNode method) {
        var calls = new JdkCalls(method);
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (instruction instanceof JumpInsnNode jump && comparesReferences(jump)) {
                calls.compare(jump, "Likeness", "holds");
            }
        }
    }

    private static boolean comparesReferences(JumpInsnNode jump) {
        return jump.getOpcode() == Opcodes.IF_ACMPEQ || jump.getOpcode() == Opcodes.IF_ACMPNE;
    }

    private void treat(MethodInsnNode call, Treatment treatment) {
        switch (treatment) {
            case Treatment.Charged(List<Charge> charges) -> Charging.apply(method, firstSpare, call, charges);
            case Treatment.Replaced replaced -> Replacing.apply(method, firstSpare, call, replaced);
            case Treatment.Strict _ -> call.owner = "java/lang/StrictMath";
            case Treatment.Refused _ -> throw new IllegalStateException(call.name + " passed the check");
        }
        if (call.name.equals("<init>")) {
            call.owner = METERED.getOrDefault(call.owner, call.owner);
        }
    }

    /** Each object is printed and paid for first, so that doubling a string cannot outrun the meter. */
    private void concatenate(InvokeDynamicInsnNode concat) {
        Type[] parts = Type.getArgumentTypes(concat.desc);
        var operands = new Operands(method, firstSpare, List.of(parts));
        InsnList code = operands.store();
        for (int i = 0; i < parts.length; i++) {
            code.add(operands.load(i));
            if (Bytecode.isReference(parts[i])) {
                code.add(callGuest("Strings", "piece", "(Ljava/lang/Object;)Ljava/lang/String;"));
                parts[i] = STRING;
            }
        }
        method.instructions.insertBefore(concat, code);
        concat.desc = Type.getMethodDescriptor(STRING, parts);
    }

    private void compare(JumpInsnNode jump, String guestClass, String test) {
        method.instructions.insertBefore(
                jump, code(callGuest(guestClass, test, "(Ljava/lang/Object;Ljava/lang/Object;)Z")));
        jump.setOpcode(jump.getOpcode() == Opcodes.IF_ACMPEQ ? Opcodes.IFNE : Opcodes.IFEQ);
    }

    /** {@code this == other} in {@code equals} must not call {@code equals}. */
    private boolean isShortcutOfEquals(JumpInsnNode jump) {
        return method.name.equals("equals")
                && jump.getPrevious() instanceof VarInsnNode second
                && second.getPrevious() instanceof VarInsnNode first
                && (first.var == 0 || second.var == 0);
    }
}
