package dev.stillframe.core.sandbox;

import java.util.Arrays;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds out whether one service's code can cancel a timer, or keep the id with which another version could. */
public final class Cancellations {
    private static final String UPDATE = Bytecode.API + "Update";
    private static final String SERVICE = "L" + Bytecode.API + "Service;";

    private Cancellations() {}

    /** For a jar that is known to load. */
    public static boolean areMadeBy(byte[] jar, Class<?> service) {
        return mayRun(CallGraph.classesOf(jar), Type.getInternalName(service), each -> calls(each, "cancel"));
    }

    /** The classes of the services that may do anything with a timer's id but drop it at once. */
    static Set<String> keepersOfIds(Classes classes) {
        boolean any = classes.all().stream()
                .flatMap(type -> type.methods.stream())
                .flatMap(method -> Arrays.stream(method.instructions.toArray()))
                .anyMatch(Cancellations::keepsId);
        return classes.all().stream()
                .filter(type -> any && isService(type) && mayRun(classes, type.name, Cancellations::keepsId))
                .map(type -> Bytecode.javaName(type.name))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static boolean isService(ClassNode type) {
        return type.visibleAnnotations != null
                && type.visibleAnnotations.stream().anyMatch(annotation -> annotation.desc.equals(SERVICE));
    }

    private static boolean mayRun(Classes classes, String service, Predicate<AbstractInsnNode> sought) {
        var graph = new CallGraph(classes, service);
        return graph.all().stream()
                .filter(code -> code.type().name.equals(service))
                .flatMap(code -> graph.reach(code).stream())
                .distinct()
                .flatMap(code -> Arrays.stream(code.method().instructions.toArray()))
                .anyMatch(sought);
    }

    private static boolean keepsId(AbstractInsnNode instruction) {
        AbstractInsnNode next = instruction.getNext();
        while (next != null && next.getOpcode() < 0) {
            next = next.getNext();
        }
        return calls(instruction, "sendAt") && (next == null || next.getOpcode() != Opcodes.POP2);
    }

    private static boolean calls(AbstractInsnNode instruction, String name) {
        MethodInsnNode call = CallGraph.callOf(instruction);
        return call != null && call.owner.equals(UPDATE) && call.name.equals(name);
    }
}
