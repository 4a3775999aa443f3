package dev.stillframe.core.sandbox;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;
import org.objectweb.asm.tree.analysis.Value;

/** Follows one method's tables to the calls that take them, and its argument into the keys of those calls. */
final class KeyTracer extends Interpreter<KeyTracer.Traced> {
    /** Stands for a whole key, among the places of a key's components. */
    static final int WHOLE = -1;

    private static final int ARGUMENT_SLOT = 1;
    private static final Set<String> BOXES = Set.of("Boolean", "Byte", "Character", "Short", "Integer", "Long");

    /** A value, of which nothing is known unless it has a source. */
    record Traced(int size, @Nullable Source source) implements Value {
        @Override
        public int getSize() {
            return size;
        }
    }

    private sealed interface Source {}

    /** @param accessor the method of the argument that gives the value, or empty if that is the argument itself */
    private record Argument(String accessor) implements Source {}

    private record Successor(Argument of) implements Source {}

    /** What one instruction gives: a constant, a static field, or a new object or array. */
    private record Pushed(AbstractInsnNode by) implements Source {}

    private final SourceInterpreter sizes = new SourceInterpreter();
    private final Classes classes;
    private final boolean isStatic;

    /** The operands of each call, as the last and so the least certain visit found them. */
    private final Map<MethodInsnNode, List<Traced>> calls = new HashMap<>();

    /** For a record or an array that is made here, the accessors of the argument that give its parts. */
    private final Map<Source, Map<Integer, String>> parts = new HashMap<>();

    /** What has been put in a variable, or has met another value. */
    private final Set<Source> escaped = new HashSet<>();

    KeyTracer(Classes classes, ClassNode type, MethodNode method) {
        super(Opcodes.ASM9);
        this.classes = classes;
        this.isStatic = Bytecode.has(method.access, Opcodes.ACC_STATIC);
        try {
            new Analyzer<>(this).analyze(type.name, method);
        } catch (AnalyzerException _) {
            calls.clear();
        }
    }

    /** The call of an instance method whose first argument is this field's value, if that goes nowhere else. */
    @Nullable
    MethodInsnNode callThatTakes(FieldInsnNode field) {
        var value = new Pushed(field);
        List<MethodInsnNode> takers = calls.entrySet().stream()
                .filter(call -> call.getValue().size() > 1
                        && value.equals(call.getValue().get(1).source()))
                .map(Map.Entry::getKey)
                .toList();
        return takers.size() == 1 && !escaped.contains(value) ? takers.getFirst() : null;
    }

    /** For a read of a table, the parts that every key which it can find has in common with the argument, and their accessors. */
    Map<Integer, String> fixedPartsOf(MethodInsnNode read) {
        List<Traced> operands = calls.getOrDefault(read, List.of());
        return switch (read.name) {
            case String name when name.equals("get") && operands.size() == 3 -> partsOf(operands.get(2));
            case String name
            when name.equals("scanPrefix") && operands.size() == 4 ->
                escaped.contains(operands.get(3).source()) ? Map.of() : firstOf(operands.get(3));
            case String name
            when name.startsWith("scan") && operands.size() == 5 -> {
                Traced from = operands.get(2);
                Traced to = operands.get(3);
                if (to.source() instanceof Successor next && next.of().equals(from.source())) {
                    yield partsOf(from);
                }
                yield firstOf(from).equals(firstOf(to)) ? firstOf(from) : Map.of();
            }
            default -> Map.of();
        };
    }

    private Map<Integer, String> partsOf(Traced key) {
        return key.source() instanceof Argument argument
                ? Map.of(WHOLE, argument.accessor())
                : parts.getOrDefault(key.source(), Map.of());
    }

    private Map<Integer, String> firstOf(Traced key) {
        String accessor = partsOf(key).get(0);
        return accessor == null ? Map.of() : Map.of(0, accessor);
    }

    @Override
    public @Nullable Traced newValue(@Nullable Type type) {
        return Type.VOID_TYPE.equals(type) ? null : new Traced(type == null ? 1 : type.getSize(), null);
    }

    @Override
    public Traced newParameterValue(boolean isInstanceMethod, int local, Type type) {
        return new Traced(type.getSize(), isStatic && local == ARGUMENT_SLOT ? new Argument("") : null);
    }

    @Override
    public Traced newOperation(AbstractInsnNode instruction) {
        return new Traced(sizes.newOperation(instruction).size, new Pushed(instruction));
    }

    @Override
    public Traced copyOperation(AbstractInsnNode instruction, Traced value) {
        boolean inTheMaking = instruction.getOpcode() == Opcodes.DUP
                && value.source() instanceof Pushed pushed
                && pushed.by().getOpcode() == Opcodes.ANEWARRAY;
        if (!inTheMaking) {
            escape(value);
        }
        return value;
    }

    @Override
    public Traced unaryOperation(AbstractInsnNode instruction, Traced value) {
        return new Traced(
                sizes.unaryOperation(instruction, new SourceValue(value.size())).size,
                instruction.getOpcode() == Opcodes.ANEWARRAY ? new Pushed(instruction) : null);
    }

    @Override
    public Traced binaryOperation(AbstractInsnNode instruction, Traced first, Traced second) {
        boolean addsOne = (instruction.getOpcode() == Opcodes.IADD && is(second, Opcodes.ICONST_1))
                || (instruction.getOpcode() == Opcodes.LADD && is(second, Opcodes.LCONST_1));
        return new Traced(
                sizes.binaryOperation(instruction, new SourceValue(first.size()), new SourceValue(second.size())).size,
                addsOne && first.source() instanceof Argument argument ? new Successor(argument) : null);
    }

    @Override
    public Traced ternaryOperation(AbstractInsnNode instruction, Traced array, Traced index, Traced item) {
        if (array.source() instanceof Pushed made && is(index, Opcodes.ICONST_0)) {
            parts.put(made, accessorsOf(List.of(item)));
        }
        return new Traced(1, null);
    }

    @Override
    public Traced naryOperation(AbstractInsnNode instruction, List<? extends Traced> operands) {
        int size = sizes.naryOperation(instruction, List.of()).size;
        if (!(instruction instanceof MethodInsnNode call)) {
            return new Traced(size, null);
        }
        calls.put(call, List.copyOf(operands));
        Source first = operands.isEmpty() ? null : operands.getFirst().source();
        if (first instanceof Pushed && keepsItsArguments(call)) {
            parts.put(first, accessorsOf(operands.subList(1, operands.size())));
        }
        if (isBoxing(call)) {
            return new Traced(size, first instanceof Pushed ? null : first);
        }
        boolean accesses =
                call.getOpcode() == Opcodes.INVOKEVIRTUAL && operands.size() == 1 && new Argument("").equals(first);
        return new Traced(size, accesses ? new Argument(call.name) : null);
    }

    @Override
    public void returnOperation(AbstractInsnNode instruction, Traced value, Traced expected) {}

    @Override
    public Traced merge(Traced first, Traced second) {
        if (first.equals(second)) {
            return first;
        }
        escape(first);
        escape(second);
        return new Traced(Math.min(first.size(), second.size()), null);
    }

    private void escape(Traced value) {
        if (value.source() != null) {
            escaped.add(value.source());
        }
    }

    private boolean keepsItsArguments(MethodInsnNode call) {
        ClassNode record = call.name.equals("<init>") ? classes.get(call.owner) : null;
        return record != null
                && !Records.altersArguments(record)
                && Records.canonicalConstructor(record).anyMatch(constructor -> constructor.desc.equals(call.desc));
    }

    private static Map<Integer, String> accessorsOf(List<? extends Traced> values) {
        Map<Integer, String> accessors = new HashMap<>();
        for (int place = 0; place < values.size(); place++) {
            if (values.get(place).source() instanceof Argument argument) {
                accessors.put(place, argument.accessor());
            }
        }
        return accessors;
    }

    private static boolean is(Traced value, int opcode) {
        return value.source() instanceof Pushed pushed && pushed.by().getOpcode() == opcode;
    }

    /** Either way, and without a change of type. */
    private static boolean isBoxing(MethodInsnNode call) {
        String box = call.owner.replace("java/lang/", "");
        boolean boxes = call.name.equals("valueOf") && call.desc.charAt(2) == ')';
        boolean unboxes =
                call.name.endsWith("Value") && box.toLowerCase(Locale.ROOT).startsWith(call.name.replace("Value", ""));
        return call.owner.startsWith("java/lang/") && BOXES.contains(box) && (boxes || unboxes);
    }
}
