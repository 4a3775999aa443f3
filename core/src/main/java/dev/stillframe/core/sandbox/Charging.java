package dev.stillframe.core.sandbox;

import static dev.stillframe.core.sandbox.Bytecode.callGuest;
import static dev.stillframe.core.sandbox.Bytecode.callMeter;
import static dev.stillframe.core.sandbox.Bytecode.code;

import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Surrounds one JDK call with the code of its {@link Charge}s. */
final class Charging {
    private static final String ONE_OBJECT = "(Ljava/lang/Object;)V";

    private final MethodInsnNode call;
    private final List<Type> types;
    private final Operands operands;
    private final int firstArgument;
    private final InsnList before = new InsnList();
    private final InsnList after = new InsnList();

    private Charging(MethodNode method, int firstSpare, MethodInsnNode call) {
        this.call = call;
        this.types = Operands.of(call);
        this.operands = new Operands(method, firstSpare, types);
        this.firstArgument = types.size() - Type.getArgumentCount(call.desc);
    }

    static void apply(MethodNode method, int firstSpare, MethodInsnNode call, List<Charge> charges) {
        if (charges.isEmpty()) {
            return;
        }
        var charging = new Charging(method, firstSpare, call);
        charges.forEach(charging::add);
        if (charging.before.size() > 0) {
            method.instructions.insertBefore(call, charging.operands.store());
            method.instructions.insertBefore(call, charging.before);
            method.instructions.insertBefore(call, charging.operands.loadAll());
        }
        method.instructions.insert(call, charging.after);
    }

    private void add(Charge charge) {
        switch (charge) {
            case SCANS -> objects(0, types.size(), "scan");
            case COPIES -> objects(firstArgument, types.size(), "copy");
            case FEEDS -> objects(0, 1, "copy");
            case KEYED -> objects(firstArgument, firstArgument + 1, "compare");
            case COMPARES -> objects(0, types.size(), "compare");
            case SORTS -> objects(0, 1, "sort");
            case INDEXES -> objects(0, 1, "index");
            case SHIFTS -> objects(0, 1, "shift");
            case JOINS -> pair("join");
            case SEARCHES -> pair("search");
            case CROSSES -> pair("cross");
            case SEARCHES_BACK -> pair("searchBack");
            case RETAINS -> pair("retain");
            case COUNTS -> objects(0, 1, "count");
            case SPLITS -> objects(0, 1, "split");
            case SLOW -> after.add(callGuest("Costs", "slow", "()V"));
            case TRACES -> after.add(callMeter("trace", "()V"));
            case SIZED -> ints("elements");
            case MULTIPLIES -> {
                objects(0, types.size(), "multiply");
                ints("digits");
            }
            case PRINTS -> {
                int last = types.size() - 1;
                before.add(code(
                        operands.load(last),
                        callGuest("Values", "text", "(Ljava/lang/Object;)Ljava/lang/String;"),
                        operands.store(last)));
            }
            case COMPOSES -> {
                objects(0, types.size(), "compose");
                for (int i = 0; i < types.size(); i++) {
                    after.add(code(
                            new InsnNode(Opcodes.DUP),
                            operands.load(i),
                            callMeter("composed", "(Ljava/lang/Object;Ljava/lang/Object;)V")));
                }
            }
            case MAKES -> after.add(makes(Type.getReturnType(call.desc)));
            case STREAMS -> {
                Type stream = Type.getReturnType(call.desc);
                after.add(callGuest("Streams", "counted", Type.getMethodDescriptor(stream, stream)));
            }
        }
    }

    private static InsnList makes(Type result) {
        return Bytecode.isReference(result)
                ? code(new InsnNode(Opcodes.DUP), callGuest("Costs", "copy", ONE_OBJECT))
                : code();
    }

    private void objects(int from, int to, String cost) {
        for (int i = from; i < Math.min(to, types.size()); i++) {
            if (Bytecode.isReference(types.get(i))) {
                before.add(code(operands.load(i), callGuest("Costs", cost, ONE_OBJECT)));
            }
        }
    }

    private void ints(String cost) {
        for (int i = firstArgument; i < types.size(); i++) {
            if (types.get(i).getSort() == Type.INT) {
                before.add(code(operands.load(i), callGuest("Costs", cost, "(I)V")));
            }
        }
    }

    private void pair(String cost) {
        before.add(code(
                operands.load(0),
                Bytecode.isReference(types.get(1)) ? operands.load(1) : new InsnNode(Opcodes.ACONST_NULL),
                callGuest("Costs", cost, "(Ljava/lang/Object;Ljava/lang/Object;)V")));
    }
}
