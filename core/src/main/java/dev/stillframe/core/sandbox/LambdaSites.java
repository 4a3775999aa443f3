package dev.stillframe.core.sandbox;

import static dev.stillframe.core.sandbox.Bytecode.callMeter;
import static dev.stillframe.core.sandbox.Bytecode.code;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells which instruction has made a lambda that a constant holds, which reflection cannot. Only static initializers and the methods that declare
 * an index report theirs, so that no call pays for it.
 */
final class LambdaSites {
    private final List<InvokeDynamicInsnNode> sites = new ArrayList<>();

    /** It follows {@link Metering}, so that no price changes. */
    void mark(MethodNode method) {
        AbstractInsnNode[] instructions = method.instructions.toArray();
        if (!method.name.equals("<clinit>") && Arrays.stream(instructions).noneMatch(LambdaSites::declaresIndex)) {
            return;
        }
        for (AbstractInsnNode instruction : instructions) {
            if (MethodReferences.target(instruction) != null) {
                method.instructions.insert(
                        instruction,
                        code(
                                new InsnNode(Opcodes.DUP),
                                new MethodInsnNode(
                                        Opcodes.INVOKEVIRTUAL, Bytecode.OBJECT, "getClass", "()Ljava/lang/Class;"),
                                new LdcInsnNode(Integer.toString(sites.size())),
                                callMeter("composed", "(Ljava/lang/Object;Ljava/lang/Object;)V")));
                sites.add((InvokeDynamicInsnNode) instruction);
            }
        }
    }

    /** @param reported the {@link Meter#compositions} of the static initializers */
    @Nullable
    InvokeDynamicInsnNode siteOf(Class<?> lambda, Map<Object, List<Object>> reported) {
        List<Object> numbers = reported.get(lambda);
        return numbers == null ? null : sites.get(Integer.parseInt((String) numbers.getFirst()));
    }

    private static boolean declaresIndex(AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call
                && call.owner.equals(Bytecode.API + "Table")
                && call.name.equals("index");
    }
}
