package dev.stillframe.core.sandbox;

import java.util.Arrays;
import org.objectweb.asm.Type;

/** Finds out whether one service's code can cancel a timer. */
public final class Cancellations {
    private static final String UPDATE = Bytecode.API + "Update";

    private Cancellations() {}

    /** For a jar that is known to load. */
    public static boolean areMadeBy(byte[] jar, Class<?> service) {
        String name = Type.getInternalName(service);
        var graph = new CallGraph(CallGraph.classesOf(jar), name);
        return graph.all().stream()
                .filter(code -> code.type().name.equals(name))
                .flatMap(code -> graph.reach(code).stream())
                .distinct()
                .flatMap(code -> Arrays.stream(code.method().instructions.toArray()))
                .map(CallGraph::callOf)
                .anyMatch(call -> call != null && call.owner.equals(UPDATE) && call.name.equals("cancel"));
    }
}
