package dev.stillframe.core.sandbox;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Follows values through the straight stretches of one method. Null always means that it cannot tell. */
final class Flow {
    private final Set<AbstractInsnNode> joins = new HashSet<>();

    Flow(MethodNode method) {
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof JumpInsnNode jump) {
                joins.add(jump.label);
            }
        }
    }

    @Nullable
    AbstractInsnNode before(AbstractInsnNode instruction) {
        AbstractInsnNode at = instruction.getPrevious();
        while (at != null && at.getOpcode() < 0) {
            at = joins.contains(at) ? null : at.getPrevious();
        }
        return at;
    }

    @Nullable
    AbstractInsnNode after(AbstractInsnNode instruction) {
        AbstractInsnNode at = instruction.getNext();
        while (at != null && at.getOpcode() < 0) {
            at = joins.contains(at) ? null : at.getNext();
        }
        return at;
    }

    /** The instruction that gives a call its last argument but one. */
    @Nullable
    AbstractInsnNode lastButOne(MethodInsnNode call) {
        AbstractInsnNode at = before(call);
        for (int above = 1; above > 0 && at != null; at = before(at)) {
            Integer growth = growth(at);
            if (growth == null) {
                return null;
            }
            above -= growth;
        }
        return at;
    }

    /** By how many values an instruction raises the stack. */
    private static @Nullable Integer growth(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        if (instruction instanceof MethodInsnNode call) {
            return (call.desc.endsWith(")V") ? 0 : 1)
                    - Type.getArgumentCount(call.desc)
                    - (opcode == Opcodes.INVOKESTATIC ? 0 : 1);
        }
        if (instruction instanceof InvokeDynamicInsnNode dynamic) {
            return 1 - Type.getArgumentCount(dynamic.desc);
        }
        if (opcode >= Opcodes.ACONST_NULL && opcode <= Opcodes.ALOAD) {
            return 1;
        }
        if (opcode >= Opcodes.IADD && opcode <= Opcodes.DREM) {
            return -1;
        }
        if (opcode == Opcodes.DUP) {
            AbstractInsnNode made = instruction.getPrevious();
            return made != null && made.getOpcode() == Opcodes.NEW ? 1 : null;
        }
        return switch (opcode) {
            case Opcodes.NEW, Opcodes.GETSTATIC -> 1;
            case Opcodes.GETFIELD, Opcodes.CHECKCAST, Opcodes.I2L, Opcodes.L2I -> 0;
            default -> null;
        };
    }
}
