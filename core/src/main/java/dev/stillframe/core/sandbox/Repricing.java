package dev.stillframe.core.sandbox;

import static dev.stillframe.core.sandbox.Bytecode.callGuest;
import static dev.stillframe.core.sandbox.Bytecode.code;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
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
    /**
     * @param call matches a call's class, name and parameters, where a leading array of any type is just {@code [}
     * @param method the one of the guest class {@code Parts} that pays
     * @param operands the places of those of the call's operands that it takes
     */
    private record Price(Pattern call, String method, List<Integer> operands) {
        Price(String owner, String name, String parameters, String method, Integer... operands) {
            this(
                    Pattern.compile(owner + "\\.(" + name + ")\\((" + parameters.replace("[", "\\[") + ")\\)"),
                    method,
                    List.of(operands));
        }
    }

    private static final String STRING = "java/lang/String";
    private static final String BUILDER = "java/lang/StringBuilder";
    private static final String ARRAYS = "java/util/Arrays";
    private static final String BIG = "java/math/BigInteger";

    private static final List<Price> PRICES = List.of(
            new Price(BUILDER, "setLength", "I", "resize", 0, 1),
            new Price(BUILDER, "deleteCharAt", "I", "cut", 0, 1),
            new Price(BUILDER, "delete", "II", "cut", 0, 1, 2),
            new Price(BUILDER, "indexOf", "Ljava/lang/String;I", "search", 0, 1, 2),
            new Price(BUILDER, "append", "Ljava/lang/CharSequence;II", "copyText", 1, 2, 3),
            new Price(BUILDER, "append", "[II", "makeText", 1, 3),
            new Price(STRING, "<init>", "[II|[IILjava/nio/charset/Charset;", "makeText", 0, 2),
            new Price(STRING, "indexOf", "II|Ljava/lang/String;I", "search", 0, 1, 2),
            new Price(STRING, "lastIndexOf", "II|Ljava/lang/String;I", "searchBack", 0, 1, 2),
            new Price(STRING, "regionMatches", "ILjava/lang/String;II", "scan", 0, 4),
            new Price(STRING, "regionMatches", "ZILjava/lang/String;II", "scan", 0, 5),
            new Price(STRING, "getChars", "II[CI", "scan", 0, 1, 2),
            new Price(ARRAYS, "copyOfRange", "[II", "copy", 0, 1, 2),
            new Price(ARRAYS, "stream", "[II", "feed", 0, 1, 2),
            new Price(ARRAYS, "fill", "[II.+", "fill", 0, 1, 2),
            new Price(ARRAYS, "sort", "[II.*", "sort", 0, 1, 2),
            new Price(BIG, "testBit", "I", "nothing"),
            new Price(BIG, "setBit|clearBit|flipBit", "I", "changeBit", 0, 1),
            new Price(BIG, "shiftLeft", "I", "shiftLeft", 0, 1),
            new Price(BIG, "shiftRight", "I", "shiftRight", 0, 1),
            new Price(BIG, "not|bitCount|getLowestSetBit", "", "bitwise", 0, 0),
            new Price(BIG, "and|or|xor|andNot", ".+", "bitwise", 0, 1));

    /** The JVM's limit on a method. One that the added code might take past it keeps the earlier prices. */
    private static final int MOST_METHOD_BYTES = 0xFFFF;

    /** Two calls, two far jumps and three wide loads. */
    private static final int MOST_ADDED_BYTES = 2 * 3 + 8 + 5 + 3 * 4;

    private Repricing() {}

    static void apply(MethodNode method) {
        Map<MethodInsnNode, Price> prices = new LinkedHashMap<>();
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

    private static @Nullable Price priceOf(MethodInsnNode call) {
        String parameters = call.desc.substring(0, call.desc.indexOf(')') + 1);
        String named = call.owner + "." + call.name + parameters.replaceFirst("^\\(\\[(L[^;]+;|.)", "([");
        return PRICES.stream()
                .filter(price -> price.call().matcher(named).matches())
                .findAny()
                .orElse(null);
    }

    /** {@link Charging} has stored the operands, paid, and loaded them again. */
    private static void reprice(MethodNode method, MethodInsnNode call, Price price) {
        Type[] operands = Operands.of(call).stream()
                .map(type -> type.getSort() == Type.ARRAY ? Type.getObjectType(Bytecode.OBJECT) : type)
                .toArray(Type[]::new);
        var loads = new AbstractInsnNode[operands.length];
        AbstractInsnNode firstLoad = call;
        for (int i = operands.length - 1; i >= 0; i--) {
            firstLoad = firstLoad.getPrevious();
            loads[i] = firstLoad;
        }
        var instead = new InsnList();
        price.operands().forEach(place -> instead.add(loads[place].clone(Map.of())));
        Type[] taken = price.operands().stream().map(place -> operands[place]).toArray(Type[]::new);
        AbstractInsnNode lastStore = firstLoad;
        while (lastStore.getOpcode() != Opcodes.ASTORE) {
            lastStore = lastStore.getPrevious();
        }
        var whole = new LabelNode();
        var paid = new LabelNode();
        instead.insert(code(callGuest("Parts", "arePriced", "()Z"), new JumpInsnNode(Opcodes.IFEQ, whole)));
        instead.add(code(
                callGuest("Parts", price.method(), Type.getMethodDescriptor(Type.VOID_TYPE, taken)),
                new JumpInsnNode(Opcodes.GOTO, paid),
                whole));
        method.instructions.insert(lastStore, instead);
        method.instructions.insertBefore(firstLoad, paid);
    }
}
