package dev.stillframe.core.sandbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The calls in a jar that a resharding could upset. They count for all its services, wherever they stand.
 *
 * @param shardNumbers each call that gives or takes the number of a shard, and its place
 * @param usesTimerIds whether it cancels a timer, or does anything with a new timer's id but drop it
 */
public record ApiCalls(List<String> shardNumbers, boolean usesTimerIds) {
    private static final Set<String> NUMBERED = Set.of("shard", "shards", "shardOf", "askShard", "sendToShard");
    private static final Set<String> CONTEXTS =
            Set.of(Bytecode.API + "Context", Bytecode.API + "Read", Bytecode.API + "Update");

    /** Before the classes are rewritten. */
    static ApiCalls in(Classes classes) {
        List<String> numbered = new ArrayList<>();
        boolean usesTimerIds = false;
        for (ClassNode type : classes.all()) {
            for (MethodNode method : type.methods) {
                for (AbstractInsnNode instruction : method.instructions) {
                    String name = calledBy(instruction);
                    if (NUMBERED.contains(name)) {
                        numbered.add(name + " at " + Site.of(type, method, instruction));
                    }
                    usesTimerIds |= name.equals("cancel") || (name.equals("sendAt") && !dropsResult(instruction));
                }
            }
        }
        return new ApiCalls(numbered.stream().distinct().toList(), usesTimerIds);
    }

    /** The method of a context that an instruction calls or refers to, or else nothing. */
    private static String calledBy(AbstractInsnNode instruction) {
        Handle reference = MethodReferences.target(instruction);
        AbstractInsnNode made = reference == null ? instruction : MethodReferences.call(reference);
        return made instanceof MethodInsnNode call && CONTEXTS.contains(call.owner) ? call.name : "";
    }

    private static boolean dropsResult(AbstractInsnNode call) {
        AbstractInsnNode next = call.getNext();
        while (next != null && next.getOpcode() < 0) {
            next = next.getNext();
        }
        return next != null && next.getOpcode() == Opcodes.POP2;
    }
}
