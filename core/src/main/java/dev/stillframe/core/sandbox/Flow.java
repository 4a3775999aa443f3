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

    /** The call that takes the value which an instruction pushes. Every way through the later operands ends at the same one. */
    static @Nullable MethodInsnNode callThatTakes(AbstractInsnNode push) {
        Set<AbstractInsnNode> seen = new HashSet<>();
        int above = 0;
        for (AbstractInsnNode at = push.getNext(); at != null && above >= 0 && seen.add(at); at = at.getNext()) {
            int opcode = at.getOpcode();
            if (at instanceof MethodInsnNode call && Operands.of(call).size() > above) {
                return call;
            } else if (at instanceof JumpInsnNode jump && opcode == Opcodes.GOTO) {
                at = jump.label;
            } else if (at instanceof JumpInsnNode) {
                above -= opcode >= Opcodes.IF_ICMPEQ && opcode <= Opcodes.IF_ACMPNE ? 2 : 1;
            } else if (opcode >= 0) {
                Integer growth = growth(at);
                above = growth == null || (at instanceof InvokeDynamicInsnNode && above + growth < 1)
                        ? -1
                        : above + growth;
            }
        }
        return null;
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
        if ((opcode >= Opcodes.IADD && opcode <= Opcodes.DREM)
                || (opcode >= Opcodes.ISHL && opcode <= Opcodes.LXOR)
                || (opcode >= Opcodes.LCMP && opcode <= Opcodes.DCMPG)
                || (opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD)) {
            return -1;
        }
        if ((opcode >= Opcodes.INEG && opcode <= Opcodes.DNEG) || (opcode >= Opcodes.I2L && opcode <= Opcodes.I2S)) {
            return 0;
        }
        if (opcode == Opcodes.DUP) {
            AbstractInsnNode made = instruction.getPrevious();
            return made != null && made.getOpcode() == Opcodes.NEW ? 1 : null;
        }
        return switch (opcode) {
            case Opcodes.NEW, Opcodes.GETSTATIC -> 1;
            case Opcodes.GETFIELD, Opcodes.CHECKCAST -> 0;
            default -> null;
        };
    }
}
