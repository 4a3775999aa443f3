package dev.stillframe.core.sandbox;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Cuts a static initializer down to what may decide one constant. */
final class Initializers {
    private Initializers() {}

    /** A copy without the statements that only set other fields. Constants cannot change, so those act only through their field. */
    static MethodNode of(MethodNode initializer, String field) {
        var copy = new MethodNode(initializer.access, initializer.name, initializer.desc, null, null);
        initializer.accept(copy);
        List<AbstractInsnNode> statement = new ArrayList<>();
        for (AbstractInsnNode instruction : copy.instructions.toArray()) {
            if (instruction instanceof LabelNode || instruction.getOpcode() < 0) {
                continue;
            }
            statement.add(instruction);
            if (instruction instanceof FieldInsnNode put
                    && put.getOpcode() == Opcodes.PUTSTATIC
                    && !leavesItsValue(put)) {
                if (statement.stream().noneMatch(part -> reachesOut(part, field))) {
                    statement.forEach(copy.instructions::remove);
                }
                statement.clear();
            }
        }
        return copy;
    }

    /** As in {@code a = b = value}. */
    private static boolean leavesItsValue(FieldInsnNode put) {
        int before = put.getPrevious().getOpcode();
        return before == Opcodes.DUP || before == Opcodes.DUP2;
    }

    private static boolean reachesOut(AbstractInsnNode instruction, String field) {
        return switch (instruction) {
            case FieldInsnNode put -> put.getOpcode() == Opcodes.PUTSTATIC && put.name.equals(field);
            case VarInsnNode _, IincInsnNode _, JumpInsnNode _, LookupSwitchInsnNode _, TableSwitchInsnNode _ -> true;
            default -> false;
        };
    }
}
