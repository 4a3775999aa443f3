package dev.stillframe.core.sandbox;

import static dev.stillframe.core.sandbox.Bytecode.callGuest;
import static dev.stillframe.core.sandbox.Bytecode.code;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.CodeSizeEvaluator;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Lets a JDK call that works on a part of its operand pay for that part, in the place of its {@link Charge}s. It follows
 * {@link Metering}, so that a run under {@link Balance#olderRules} counts exactly what it always has.
 */
final class Repricing {
    /** The price of each call, as a method of the guest class {@code Parts} that takes the call's operands. */
    private static final Map<String, String> PRICES = Map.of(
            "java/lang/StringBuilder.setLength(I)", "resize",
            "java/lang/StringBuilder.deleteCharAt(I)", "cut",
            "java/lang/StringBuilder.delete(II)", "cut",
            "java/lang/StringBuilder.indexOf(Ljava/lang/String;I)", "search",
            "java/lang/String.indexOf(II)", "search",
            "java/lang/String.indexOf(Ljava/lang/String;I)", "search",
            "java/lang/String.lastIndexOf(II)", "searchBack",
            "java/lang/String.lastIndexOf(Ljava/lang/String;I)", "searchBack",
            "java/util/Arrays.copyOfRange([II)", "copy",
            "java/util/Arrays.stream([II)", "feed");

    /** The JVM's limit on a method. One that the added code might take past it keeps the earlier prices. */
    private static final int MOST_METHOD_BYTES = 0xFFFF;

    /** Two calls, two far jumps and three wide loads. */
    private static final int MOST_ADDED_BYTES = 2 * 3 + 8 + 5 + 3 * 4;

    private Repricing() {}

    static void apply(MethodNode method) {
        Map<MethodInsnNode, String> prices = new LinkedHashMap<>();
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof MethodInsnNode call) {
                prices.computeIfAbsent(call, Repricing::priceOf);
            }
        }
        if (!prices.isEmpty() && mostBytesOf(method) + prices.size() * MOST_ADDED_BYTES <= MOST_METHOD_BYTES) {
            prices.forEach((call, price) -> reprice(method, call, price));
        }
    }

    private static int mostBytesOf(MethodNode method) {
        var size = new CodeSizeEvaluator(null);
        method.instructions.accept(size);
        return size.getMaxSize();
    }

    private static @Nullable String priceOf(MethodInsnNode call) {
        String parameters = call.desc.substring(0, call.desc.indexOf(')') + 1);
        return PRICES.get(call.owner + "." + call.name + parameters.replaceFirst("^\\(\\[(L[^;]+;|.)", "(["));
    }

    /** {@link Charging} has stored the operands, paid, and loaded them again. */
    private static void reprice(MethodNode method, MethodInsnNode call, String price) {
        Type[] operands = Operands.of(call).stream()
                .map(type -> type.getSort() == Type.ARRAY ? Type.getObjectType(Bytecode.OBJECT) : type)
                .toArray(Type[]::new);
        var instead = new InsnList();
        AbstractInsnNode firstLoad = call;
        for (int i = 0; i < operands.length; i++) {
            firstLoad = firstLoad.getPrevious();
            instead.insert(firstLoad.clone(Map.of()));
        }
        AbstractInsnNode lastStore = firstLoad;
        while (lastStore.getOpcode() != Opcodes.ASTORE) {
            lastStore = lastStore.getPrevious();
        }
        var whole = new LabelNode();
        var paid = new LabelNode();
        instead.insert(code(callGuest("Parts", "arePriced", "()Z"), new JumpInsnNode(Opcodes.IFEQ, whole)));
        instead.add(code(
                callGuest("Parts", price, Type.getMethodDescriptor(Type.VOID_TYPE, operands)),
                new JumpInsnNode(Opcodes.GOTO, paid),
                whole));
        method.instructions.insert(lastStore, instead);
        method.instructions.insertBefore(firstLoad, paid);
    }
}
