package dev.stillframe.core.sandbox;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Names and instructions that several rewrites share. */
final class Bytecode {
    static final String API = "dev/stillframe/api/";
    static final String SANDBOX = "dev/stillframe/core/sandbox/";
    static final String GUEST = SANDBOX + "guest/";
    static final String METER = SANDBOX + "Meter";
    static final String OBJECT = "java/lang/Object";

    private Bytecode() {}

    static String javaName(String internalName) {
        return internalName.replace('/', '.');
    }

    static boolean has(int access, int flag) {
        return (access & flag) != 0;
    }

    static boolean isReference(Type type) {
        return type.getSort() == Type.OBJECT || type.getSort() == Type.ARRAY;
    }

    static InsnList code(AbstractInsnNode... instructions) {
        var code = new InsnList();
        for (AbstractInsnNode instruction : instructions) {
            code.add(instruction);
        }
        return code;
    }

    static AbstractInsnNode push(int value) {
        if (value >= 0 && value <= 5) {
            return new InsnNode(Opcodes.ICONST_0 + value);
        }
        return value == (short) value ? new IntInsnNode(Opcodes.SIPUSH, value) : new LdcInsnNode(value);
    }

    static MethodInsnNode callGuest(String guestClass, String name, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, GUEST + guestClass, name, descriptor, false);
    }

    static MethodInsnNode callMeter(String name, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, METER, name, descriptor, false);
    }

    /** Calls a method of the meter that lies on the stack, below the arguments. */
    static MethodInsnNode callOnMeter(String name, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKEVIRTUAL, METER, name, descriptor, false);
    }
}
