package dev.stillframe.core.sandbox;

import static dev.stillframe.core.sandbox.Bytecode.callGuest;
import static dev.stillframe.core.sandbox.Bytecode.code;
import static dev.stillframe.core.sandbox.Bytecode.push;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Turns one JDK call into a call of its replacement in the guest package. */
final class Replacing {
    private Replacing() {}

    static void apply(MethodNode method, int firstSpare, MethodInsnNode call, Treatment.Replaced replaced) {
        Method target = find(call, replaced);
        if (target.isVarArgs() && !takes(target, call)) {
            method.instructions.insertBefore(call, pack(method, firstSpare, Operands.of(call)));
        }
        method.instructions.set(
                call, callGuest(replaced.guestClass(), replaced.method(), Type.getMethodDescriptor(target)));
    }

    /**
     * The overload with the call's own parameters, or else one that takes them all in an array, or else the one for the
     * class from which the receiver inherits the method.
     */
    static Method find(MethodInsnNode call, Treatment.Replaced replaced) {
        List<Method> overloads = Arrays.stream(guest(replaced.guestClass()).getMethods())
                .filter(method -> method.getName().equals(replaced.method()))
                .toList();
        return overloads.stream()
                .filter(method -> takes(method, call))
                .findFirst()
                .or(() -> overloads.stream().filter(Method::isVarArgs).findFirst())
                .or(() -> overloads.stream()
                        .filter(method -> takesArguments(method, call))
                        .findFirst())
                .orElseThrow(() -> new IllegalArgumentException("nothing replaces " + call.name + call.desc));
    }

    private static boolean takes(Method replacement, MethodInsnNode call) {
        return takesArguments(replacement, call)
                && (call.getOpcode() == Opcodes.INVOKESTATIC
                        || List.of(call.owner, Bytecode.OBJECT)
                                .contains(Type.getArgumentTypes(replacement)[0].getInternalName()));
    }

    private static boolean takesArguments(Method replacement, MethodInsnNode call) {
        List<Type> parameters = List.of(Type.getArgumentTypes(replacement));
        List<Type> arguments = List.of(Type.getArgumentTypes(call.desc));
        int receivers = call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1;
        return Modifier.isStatic(replacement.getModifiers())
                && parameters.size() == receivers + arguments.size()
                && parameters.subList(receivers, parameters.size()).equals(arguments);
    }

    private static InsnList pack(MethodNode method, int firstSpare, List<Type> types) {
        var operands = new Operands(method, firstSpare, types);
        InsnList code = operands.store();
        code.add(code(push(types.size()), new TypeInsnNode(Opcodes.ANEWARRAY, Bytecode.OBJECT)));
        for (int i = 0; i < types.size(); i++) {
            code.add(code(new InsnNode(Opcodes.DUP), push(i), operands.load(i), new InsnNode(Opcodes.AASTORE)));
        }
        return code;
    }

    private static Class<?> guest(String name) {
        try {
            return Class.forName(Bytecode.javaName(Bytecode.GUEST + name), false, Replacing.class.getClassLoader());
        } catch (ClassNotFoundException e) {
            throw new LinkageError(name, e);
        }
    }
}
