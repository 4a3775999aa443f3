package dev.stillframe.core.sandbox;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Which of a jar's methods may run in one service on behalf of which. In doubt, one may. */
final class CallGraph {
    record Code(ClassNode type, MethodNode method) {
        boolean isStatic() {
            return Bytecode.has(method.access, Opcodes.ACC_STATIC);
        }

        boolean isServiceMethod() {
            return isStatic()
                    && Bytecode.has(method.access, Opcodes.ACC_PUBLIC)
                    && method.desc.matches("\\(L" + Bytecode.API + "(Read|Update);.*")
                    && type.visibleAnnotations != null
                    && type.visibleAnnotations.stream()
                            .anyMatch(mark -> mark.desc.equals("L" + Bytecode.API + "Service;"));
        }
    }

    private final Classes classes;
    private final String service;
    private final List<Code> all = new ArrayList<>();
    private final Map<String, List<Code>> bySignature = new HashMap<>();

    CallGraph(Classes classes, String service) {
        this.classes = classes;
        this.service = service;
        classes.all().forEach(type -> type.methods.forEach(method -> all.add(new Code(type, method))));
        all.forEach(code -> bySignature
                .computeIfAbsent(code.method().name + code.method().desc, _ -> new ArrayList<>())
                .add(code));
    }

    /** Those of a jar that is known to load. */
    static Classes classesOf(byte[] jar) {
        try {
            return Objects.requireNonNull(Classes.reach(JarReader.classFiles(jar), new Problems()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The call that an instruction makes, or that a lambda or a method reference stands for. */
    static @Nullable MethodInsnNode callOf(AbstractInsnNode instruction) {
        Handle target = MethodReferences.target(instruction);
        if (target != null) {
            return MethodReferences.call(target);
        }
        return instruction instanceof MethodInsnNode call ? call : null;
    }

    List<Code> all() {
        return all;
    }

    Stream<Code> targets(MethodInsnNode call) {
        boolean bound = call.getOpcode() == Opcodes.INVOKESTATIC || call.getOpcode() == Opcodes.INVOKESPECIAL;
        return bySignature.getOrDefault(call.name + call.desc, List.of()).stream()
                .filter(code -> bound ? classes.ancestry(call.owner).contains(code.type().name) : !code.isStatic());
    }

    Set<Code> reach(Code start) {
        var found = new LinkedHashSet<>(List.of(start));
        var next = new ArrayDeque<>(found);
        while (!next.isEmpty()) {
            for (AbstractInsnNode instruction : next.removeFirst().method().instructions) {
                step(instruction).filter(found::add).forEach(next::add);
            }
        }
        return found;
    }

    private Stream<Code> step(AbstractInsnNode instruction) {
        if (instruction instanceof FieldInsnNode field && field.getOpcode() == Opcodes.GETSTATIC) {
            return targets(new MethodInsnNode(Opcodes.INVOKESTATIC, field.owner, "<clinit>", "()V"));
        }
        MethodInsnNode call = callOf(instruction);
        if (call == null || (isLink(instruction) && !call.owner.equals(service))) {
            return Stream.empty();
        }
        ClassNode made = call.name.equals("<init>") ? classes.get(call.owner) : null;
        // The JDK may call any method of an object that it is given.
        return made == null
                ? targets(call)
                : made.methods.stream().map(method -> new Code(made, method)).filter(code -> !code.isStatic());
    }

    static boolean isLink(AbstractInsnNode instruction) {
        return instruction instanceof InvokeDynamicInsnNode dynamic
                && Entries.REFERENCE_TYPES.contains(
                        Type.getReturnType(dynamic.desc).getInternalName());
    }
}
