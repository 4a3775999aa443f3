package dev.stillframe.core.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * The calls in a jar that a resharding could upset, those that change other shards, and those that wrap a set or a map. Nothing asks which code can run them, or what becomes of their results.
 *
 * @param numbered each call that gives or takes the number of a shard
 * @param usesTimerIds whether it cancels a timer, or does anything with a new timer's id but drop it
 * @param updated for each call of {@code cx.update}, the class that it names, or an empty text if it takes its method from a variable
 * @param wrapsSetOrMap whether it makes a read-only view of one, which is the only way for a record to keep a comparator
 */
public record ApiCalls(List<Numbered> numbered, boolean usesTimerIds, List<String> updated, boolean wrapsSetOrMap) {
    /** For each such method, how many arguments follow the one that names the service. */
    private static final Map<String, Integer> NAMING =
            Map.of("shards", 0, "shardOf", 1, "askShard", 1, "sendToShard", 1);

    private static final Set<String> CONTEXTS =
            Set.of(Bytecode.API + "Context", Bytecode.API + "Read", Bytecode.API + "Update");

    /** {@code service} is the class that the call itself names, as in {@code Books.class} or {@code Books::title}, if it names one. */
    public record Numbered(String place, @Nullable String service) {}

    /** The places of those that name this service, or none. */
    public List<String> numbersOfShardsOf(Class<?> service) {
        return numbered.stream()
                .filter(call -> call.service() == null || call.service().equals(service.getName()))
                .map(Numbered::place)
                .distinct()
                .toList();
    }

    /** Whether an atomic update that begins elsewhere could change a service's rows. */
    public boolean mayUpdate(Class<?> service) {
        return updated.contains(service.getName()) || updated.contains("");
    }

    /** Before the classes are rewritten. */
    static ApiCalls in(Classes classes) {
        List<Numbered> numbered = new ArrayList<>();
        List<String> updated = new ArrayList<>();
        boolean usesTimerIds = false;
        boolean wrapsSetOrMap = false;
        for (ClassNode type : classes.all()) {
            for (MethodNode method : type.methods) {
                List<@Nullable Frame<SourceValue>> frames = null;
                for (AbstractInsnNode instruction : method.instructions) {
                    MethodInsnNode call = calledBy(instruction);
                    if (call == null) {
                        continue;
                    }
                    wrapsSetOrMap |=
                            call.owner.equals("java/util/Collections") && call.name.matches("unmodifiable.*(Set|Map)");
                    String name = CONTEXTS.contains(call.owner) ? call.name : "";
                    String service = null;
                    if ((NAMING.containsKey(name) || name.equals("update")) && instruction instanceof MethodInsnNode) {
                        frames = frames == null ? framesOf(type, method) : frames;
                        service = classNamed(
                                frames.get(method.instructions.indexOf(instruction)), NAMING.getOrDefault(name, 1));
                    }
                    if (name.equals("update")) {
                        updated.add(Objects.requireNonNullElse(service, ""));
                    }
                    if (NAMING.containsKey(name) || name.equals("shard")) {
                        numbered.add(new Numbered(name + " at " + Site.of(type, method, instruction), service));
                    }
                    usesTimerIds |= name.equals("cancel") || (name.equals("sendAt") && !dropsResult(instruction));
                }
            }
        }
        return new ApiCalls(List.copyOf(numbered), usesTimerIds, List.copyOf(updated), wrapsSetOrMap);
    }

    /** Which instructions have pushed each operand. A frame is null where that cannot be told. */
    private static List<@Nullable Frame<SourceValue>> framesOf(ClassNode type, MethodNode method) {
        try {
            return Arrays.asList(new Analyzer<>(new SourceInterpreter()).analyze(type.name, method));
        } catch (AnalyzerException e) {
            return Collections.nCopies(method.instructions.size(), null);
        }
    }

    /** The class of the literal or the method reference that lies under so many operands, if that is what lies there. */
    private static @Nullable String classNamed(@Nullable Frame<SourceValue> frame, int above) {
        int place = frame == null ? -1 : frame.getStackSize() - 1 - above;
        if (frame == null || place < 0 || frame.getStack(place).insns.size() != 1) {
            return null;
        }
        AbstractInsnNode source = frame.getStack(place).insns.iterator().next();
        if (source instanceof LdcInsnNode literal && literal.cst instanceof Type named) {
            return named.getClassName();
        }
        Handle reference = MethodReferences.target(source);
        return reference == null ? null : Bytecode.javaName(reference.getOwner());
    }

    /** The method that an instruction calls or refers to. */
    private static @Nullable MethodInsnNode calledBy(AbstractInsnNode instruction) {
        Handle reference = MethodReferences.target(instruction);
        AbstractInsnNode made = reference == null ? instruction : MethodReferences.call(reference);
        return made instanceof MethodInsnNode call ? call : null;
    }

    private static boolean dropsResult(AbstractInsnNode call) {
        AbstractInsnNode next = call.getNext();
        while (next != null && next.getOpcode() < 0) {
            next = next.getNext();
        }
        return next != null && next.getOpcode() == Opcodes.POP2;
    }
}
