package dev.stillframe.core.sandbox;

import static dev.stillframe.core.sandbox.Bytecode.callOnMeter;
import static dev.stillframe.core.sandbox.Bytecode.code;

import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Makes halted code return at once, past its {@code catch} and {@code finally} blocks.
 *
 * <p>This is the fast way out, not the guarantee. Code that slips past these tests runs only to its next method, loop,
 * handler or call of the platform, where the meter throws, and its result is discarded.
 */
final class Halting {
    private static final Set<String> PLATFORM =
            Set.of(Bytecode.API + "Context", Bytecode.API + "Read", Bytecode.API + "Update", Bytecode.API + "Pending");

    private final Classes classes;

    /** Names and descriptors of methods that can reach the platform. Ignoring their classes covers every override. */
    private final Set<String> waiting = new HashSet<>();

    Halting(Classes classes) {
        this.classes = classes;
        int known;
        do {
            known = waiting.size();
            for (ClassNode type : classes.all()) {
                type.methods.stream().filter(this::canHalt).forEach(method -> waiting.add(method.name + method.desc));
            }
        } while (waiting.size() > known);
    }

    void instrument(MethodNode method, int meterLocal) {
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (canHalt(instruction)) {
                method.instructions.insert(
                        instruction,
                        method.name.startsWith("<")
                                ? code(new VarInsnNode(Opcodes.ALOAD, meterLocal), callOnMeter("proceed", "()V"))
                                : returnIf(
                                        meterLocal,
                                        new FieldInsnNode(Opcodes.GETFIELD, Bytecode.METER, "halted", "Z"),
                                        method));
            }
        }
        if (MethodReferences.isLambda(method)) {
            method.instructions.insert(returnIf(meterLocal, callOnMeter("skips", "()Z"), method));
        }
    }

    private boolean canHalt(MethodNode method) {
        for (AbstractInsnNode instruction : method.instructions) {
            if (canHalt(instruction)) {
                return true;
            }
        }
        return false;
    }

    private boolean canHalt(AbstractInsnNode instruction) {
        if (!(instruction instanceof MethodInsnNode call)) {
            return false;
        }
        ClassNode owner = classes.get(call.owner);
        if (owner != null) {
            // A lambda can stand behind any method of an interface.
            return waiting.contains(call.name + call.desc) || call.getOpcode() == Opcodes.INVOKEINTERFACE;
        }
        String parameters = call.desc.substring(0, call.desc.indexOf(')'));
        return PLATFORM.contains(call.owner) || runsLambdas(call.owner) || runsLambdas(parameters);
    }

    private static boolean runsLambdas(String types) {
        return types.contains("java/util/function/")
                || types.contains("java/util/stream/")
                || types.contains("java/util/Comparator")
                || types.contains("java/lang/Runnable");
    }

    private static InsnList returnIf(int meterLocal, AbstractInsnNode condition, MethodNode method) {
        Type result = Type.getReturnType(method.desc);
        var carryOn = new LabelNode();
        return code(
                new VarInsnNode(Opcodes.ALOAD, meterLocal),
                condition,
                new JumpInsnNode(Opcodes.IFEQ, carryOn),
                new InsnNode(zero(result)),
                new InsnNode(result.getOpcode(Opcodes.IRETURN)),
                carryOn);
    }

    private static int zero(Type type) {
        return switch (type.getSort()) {
            case Type.VOID -> Opcodes.NOP;
            case Type.LONG -> Opcodes.LCONST_0;
            case Type.FLOAT -> Opcodes.FCONST_0;
            case Type.DOUBLE -> Opcodes.DCONST_0;
            case Type.OBJECT, Type.ARRAY -> Opcodes.ACONST_NULL;
            default -> Opcodes.ICONST_0;
        };
    }
}
