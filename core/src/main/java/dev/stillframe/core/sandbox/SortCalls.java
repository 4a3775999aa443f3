package dev.stillframe.core.sandbox;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Sends the sorting of lists to {@code guest.Sorts}. It follows {@link Metering}, so that a sort costs what the JDK's did. */
final class SortCalls {
    private SortCalls() {}

    static void apply(MethodNode method) {
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (instruction instanceof MethodInsnNode call && call.getOpcode() != Opcodes.INVOKESPECIAL) {
                String descriptor = switch (call.owner + "." + call.name + call.desc) {
                    case "java/util/Collections.sort(Ljava/util/List;)V" -> call.desc;
                    case "java/util/List.sort(Ljava/util/Comparator;)V",
                            "java/util/ArrayList.sort(Ljava/util/Comparator;)V" ->
                        "(Ljava/util/List;Ljava/util/Comparator;)V";
                    default -> null;
                };
                if (descriptor != null) {
                    method.instructions.set(call, Bytecode.callGuest("Sorts", "sort", descriptor));
                }
            }
        }
    }
}
