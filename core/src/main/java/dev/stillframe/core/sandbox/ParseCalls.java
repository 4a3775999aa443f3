package dev.stillframe.core.sandbox;

import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Sends each parse with a formatter to the guest class {@code TimeParsers}. It follows {@link Metering}, so that no run's count changes. */
final class ParseCalls {
    private static final String PACKAGE = "java/time/";

    private ParseCalls() {}

    static void apply(MethodNode method) {
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof MethodInsnNode call
                    && call.owner.startsWith(PACKAGE)
                    && call.name.equals("parse")
                    && call.desc.startsWith("(Ljava/lang/CharSequence;Ljava/time/format/DateTimeFormatter;)")) {
                call.name += call.owner.substring(PACKAGE.length());
                call.owner = Bytecode.GUEST + "TimeParsers";
            }
        }
    }
}
