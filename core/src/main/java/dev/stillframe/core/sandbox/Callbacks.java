package dev.stillframe.core.sandbox;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Whether the JDK may print, hash or compare an object of the jar's, and so run its methods. In doubt, it may. */
final class Callbacks {
    private static final Pattern PLAIN = Pattern.compile(
            "java/(lang/(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)|(time|math)/\\w+|util/UUID)");

    /** Exceptions and tools for text, which hold no record and no enum constant. */
    private static final Pattern TOOLS = Pattern.compile(
            "java/(lang/(StringBuilder|CharSequence|Throwable)|util/(Locale|HexFormat|regex/.+)|nio/charset/.+|text/.+)");

    /** Calls that only pass an object on, at most to a lambda. */
    private static final Pattern PASSING = Pattern.compile("java/util/("
            + "Objects\\.(requireNonNull(Else)?|isNull|nonNull)"
            + "|Optional\\.(?!equals|hashCode|toString)\\w+"
            + "|List\\.(of|copyOf|get|getFirst|getLast)"
            + "|(List|Set|Map)\\.(size|isEmpty|iterator|stream|forEach)"
            + "|Iterator\\.\\w+"
            + "|stream/Stream\\.(map|filter|findFirst|allMatch|anyMatch|noneMatch|toList))");

    private Callbacks() {}

    /** Whether a value of this type cannot change, and holds nothing of the jar's. */
    static boolean isPlain(Type type) {
        return type.getSort() < Type.ARRAY
                || PLAIN.matcher(type.getInternalName()).matches();
    }

    static boolean mayFollow(Classes classes, AbstractInsnNode instruction) {
        MethodInsnNode call = CallGraph.callOf(instruction);
        if (call != null) {
            return classes.get(call.owner) == null
                    && !PASSING.matcher(call.owner + "." + call.name).matches()
                    && Operands.of(call).stream().anyMatch(Callbacks::mayHoldTheJars);
        }
        // A switch looks only at a class or a constant's name.
        return instruction instanceof InvokeDynamicInsnNode dynamic
                && !dynamic.bsm.getOwner().equals("java/lang/runtime/SwitchBootstraps")
                && Arrays.stream(Type.getArgumentTypes(dynamic.desc)).anyMatch(Callbacks::mayHoldTheJars);
    }

    private static boolean mayHoldTheJars(Type operand) {
        Type type = operand.getSort() == Type.ARRAY ? operand.getElementType() : operand;
        return !isPlain(type) && !TOOLS.matcher(type.getInternalName()).matches();
    }
}
