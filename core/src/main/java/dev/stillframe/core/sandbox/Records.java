package dev.stillframe.core.sandbox;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.RecordComponentNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Rewrites the methods that the compiler generates for a record, which would show the identity hash of an enum or an
 * array.
 *
 * <p>These methods are not metered. How often the JDK calls {@code equals} depends on which objects happen to be
 * shared, so the call that uses a record pays for its size in advance.
 */
final class Records {
    private static final String COMPOSITE = Bytecode.GUEST + "Composite";
    private static final String VALUES = Bytecode.GUEST + "Values";

    private Records() {}

    static boolean isGenerated(ClassNode type, MethodNode method) {
        List<AbstractInsnNode> work = isRecord(type) ? work(method) : List.of();
        return work.size() == 2
                && work.getFirst() instanceof InvokeDynamicInsnNode dynamic
                && dynamic.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")
                && dynamic.name.equals(method.name);
    }

    static boolean hasOwnEquals(ClassNode type) {
        return isRecord(type)
                && type.methods.stream()
                        .anyMatch(method -> method.name.equals("equals")
                                && method.desc.equals("(Ljava/lang/Object;)Z")
                                && !isGenerated(type, method));
    }

    /** Whether a method is the hand-written accessor of a component marked {@code @ShardKey}. */
    static boolean computesShardKey(ClassNode type, MethodNode method) {
        if (type.recordComponents == null || !method.desc.startsWith("()")) {
            return false;
        }
        boolean marked = type.recordComponents.stream()
                .anyMatch(component -> component.name.equals(method.name) && marksKey(component.visibleAnnotations));
        List<AbstractInsnNode> work = work(method);
        return marked && !(work.size() == 2 && work.getFirst().getOpcode() == Opcodes.GETFIELD);
    }

    /** Whether a record's canonical constructor does more than keep each argument in its own field, call its parent's and return. */
    static boolean hasOwnConstructor(ClassNode type) {
        long otherInstructions = canonicalConstructor(type)
                .flatMap(method -> work(method).stream())
                .map(AbstractInsnNode::getOpcode)
                .filter(opcode -> opcode != Opcodes.PUTFIELD && (opcode < Opcodes.ILOAD || opcode > Opcodes.ALOAD))
                .count();
        return otherInstructions > 2
                || (type.recordComponents != null && !assignedComponents(type).isEmpty());
    }

    /** The components of which that constructor may keep other values than it is given. One that only checks them has none. */
    static Set<String> assignedComponents(ClassNode type) {
        Map<Integer, String> bySlot = new HashMap<>();
        int slot = 1;
        for (RecordComponentNode component : type.recordComponents) {
            bySlot.put(slot, component.name);
            slot += Type.getType(component.descriptor).getSize();
        }
        return canonicalConstructor(type)
                .flatMap(method -> Arrays.stream(method.instructions.toArray()))
                .flatMap(instruction -> Stream.ofNullable(assignedBy(instruction, bySlot)))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static @Nullable String assignedBy(AbstractInsnNode instruction, Map<Integer, String> bySlot) {
        return switch (instruction) {
            case VarInsnNode store when store.getOpcode() >= Opcodes.ISTORE -> bySlot.get(store.var);
            case IincInsnNode increment -> bySlot.get(increment.var);
            case FieldInsnNode put
            when put.getOpcode() == Opcodes.PUTFIELD ->
                put.getPrevious() instanceof VarInsnNode load && put.name.equals(bySlot.get(load.var))
                        ? null
                        : put.name;
            default -> null;
        };
    }

    private static boolean marksKey(@Nullable List<AnnotationNode> annotations) {
        return annotations != null
                && annotations.stream().anyMatch(mark -> mark.desc.equals("L" + Bytecode.API + "ShardKey;"));
    }

    private static Stream<MethodNode> canonicalConstructor(ClassNode type) {
        if (type.recordComponents == null) {
            return Stream.empty();
        }
        String canonical = type.recordComponents.stream()
                .map(component -> component.descriptor)
                .collect(Collectors.joining("", "(", ")V"));
        return type.methods.stream().filter(method -> method.name.equals("<init>") && method.desc.equals(canonical));
    }

    static void rewrite(ClassNode type) {
        if (!isRecord(type)) {
            return;
        }
        List<FieldNode> components = type.fields.stream()
                .filter(field -> !Bytecode.has(field.access, Opcodes.ACC_STATIC))
                .toList();
        type.methods.replaceAll(method -> !isGenerated(type, method)
                ? method
                : switch (method.name) {
                    case "hashCode" -> hashCode(method);
                    case "toString" -> toString(method, components);
                    default -> method;
                });
        type.interfaces.add(COMPOSITE);
        type.methods.add(components(type, components));
    }

    /** A method's instructions, except those that load its parameters. */
    private static List<AbstractInsnNode> work(MethodNode method) {
        return Arrays.stream(method.instructions.toArray())
                .filter(instruction -> instruction.getOpcode() >= 0 && instruction.getOpcode() != Opcodes.ALOAD)
                .toList();
    }

    private static boolean isRecord(ClassNode type) {
        return type.superName.equals("java/lang/Record");
    }

    private static MethodNode hashCode(MethodNode original) {
        var method = new MethodNode(original.access, original.name, original.desc, null, null);
        method.visitVarInsn(Opcodes.ALOAD, 0);
        method.visitMethodInsn(Opcodes.INVOKESTATIC, VALUES, "hashRecord", "(Ljava/lang/Object;)I", false);
        method.visitInsn(Opcodes.IRETURN);
        return method;
    }

    private static MethodNode toString(MethodNode original, List<FieldNode> components) {
        var method = new MethodNode(original.access, original.name, original.desc, null, null);
        method.visitVarInsn(Opcodes.ALOAD, 0);
        method.visitLdcInsn(
                String.join(";", components.stream().map(field -> field.name).toList()));
        String descriptor = "(Ljava/lang/Object;Ljava/lang/String;)Ljava/lang/String;";
        method.visitMethodInsn(Opcodes.INVOKESTATIC, VALUES, "textRecord", descriptor, false);
        method.visitInsn(Opcodes.ARETURN);
        return method;
    }

    private static MethodNode components(ClassNode type, List<FieldNode> components) {
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC;
        var method = new MethodNode(access, "sandboxComponents", "()[Ljava/lang/Object;", null, null);
        var code = new GeneratorAdapter(method, access, method.name, method.desc);
        Type object = Type.getObjectType(Bytecode.OBJECT);
        code.push(components.size());
        code.newArray(object);
        for (int i = 0; i < components.size(); i++) {
            Type component = Type.getType(components.get(i).desc);
            code.dup();
            code.push(i);
            code.loadThis();
            code.getField(Type.getObjectType(type.name), components.get(i).name, component);
            code.valueOf(component);
            code.arrayStore(object);
        }
        code.returnValue();
        return method;
    }
}
