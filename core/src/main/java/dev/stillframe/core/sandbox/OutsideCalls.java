package dev.stillframe.core.sandbox;

import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.Type;

/** Finds the methods of a service that anything but its own reads may call: its updates, or any code that another service runs. */
public final class OutsideCalls {
    private static final String READ = "(L" + Bytecode.API + "Read;";
    private static final String UPDATE = "(L" + Bytecode.API + "Update;";

    private OutsideCalls() {}

    /** Their names in Java, for a jar that is known to load. */
    public static Set<String> to(byte[] jar, Class<?> service) {
        String name = Type.getInternalName(service);
        // What a link names is a call of its own, so the graph follows none.
        var graph = new CallGraph(CallGraph.classesOf(jar), "");
        return graph.all().stream()
                .filter(code -> code.method().desc.startsWith(UPDATE)
                        || (code.method().desc.startsWith(READ)
                                && !code.type().name.equals(name)))
                .flatMap(code -> graph.reach(code).stream())
                .distinct()
                .flatMap(code -> Arrays.stream(code.method().instructions.toArray()))
                .filter(CallGraph::isLink)
                .map(CallGraph::callOf)
                .filter(Objects::nonNull)
                .filter(call -> call.owner.equals(name))
                .map(call -> call.name)
                .collect(Collectors.toUnmodifiableSet());
    }
}
