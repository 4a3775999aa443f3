package dev.stillframe.core.sandbox;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;
import org.objectweb.asm.tree.analysis.Value;

/** Follows one method's tables to the calls that take them, and its parameters into the keys of those calls. */
final class KeyTracer extends Interpreter<KeyTracer.Traced> {
    /** Stands for a whole key, among the places of a key's components. */
    static final int WHOLE = -1;

    /** Through how many constructors and static methods the making of a key is followed. */
    private static final int MOST_MAKERS = 3;

    private static final Argument THIS = new Argument(0, "");
    private static final Set<Object> LEAST = Set.of("", Integer.MIN_VALUE, Long.MIN_VALUE);
    private static final Set<String> BOXES = Set.of("Boolean", "Byte", "Character", "Short", "Integer", "Long");

    /** A value, of which nothing is known unless it has a source. */
    record Traced(int size, @Nullable Source source) implements Value {
        @Override
        public int getSize() {
            return size;
        }
    }

    sealed interface Source {}

    /**
     * @param parameter counts {@code this} too
     * @param accessor the method of the parameter that gives the value, or empty if that is the parameter itself
     */
    record Argument(int parameter, String accessor) implements Source {}

    private record Successor(Argument of) implements Source {}

    /** What one instruction gives: a constant, a table, or a new object or array. */
    private record Pushed(AbstractInsnNode by) implements Source {}

    private record Maker(String owner, String name, String descriptor, int depth) {}

    /** A call or a lambda, and which of its operands a value is. */
    record Use(AbstractInsnNode call, int operand) {}

    private final SourceInterpreter sizes = new SourceInterpreter();
    private final Classes classes;
    private final MethodNode method;
    private final int makers;
    private int parameters;

    /** The variable of each parameter that is a table. */
    private final Map<Integer, Integer> tableSlots = new HashMap<>();

    private final Map<AbstractInsnNode, Traced> returned = new HashMap<>();

    /** The operands of each call or lambda, as the last and so the least certain visit found them. */
    private final Map<AbstractInsnNode, List<Traced>> calls = new HashMap<>();

    /** For a record or an array that is made here, its first parts. */
    private final Map<Source, List<Traced>> parts = new HashMap<>();

    /** The parts of the record that each makes, in terms of its parameters. The tracers of those share it. */
    private final Map<Maker, List<Traced>> made;

    /** What has been put in a variable, or has met another value. */
    private final Set<Source> escaped = new HashSet<>();

    KeyTracer(Classes classes, ClassNode type, MethodNode method) {
        this(classes, type, method, 0, new HashMap<>());
    }

    private KeyTracer(Classes classes, ClassNode type, MethodNode method, int makers, Map<Maker, List<Traced>> made) {
        super(Opcodes.ASM9);
        this.classes = classes;
        this.method = method;
        this.makers = makers;
        this.made = made;
        try {
            new Analyzer<>(this).analyze(type.name, method);
        } catch (AnalyzerException _) {
            calls.clear();
            parts.clear();
        }
    }

    /** What takes the table that an instruction pushes, if that goes nowhere else. */
    @Nullable
    Use useOf(AbstractInsnNode push) {
        var value = new Pushed(push);
        List<Use> uses = calls.entrySet().stream()
                .flatMap(call -> IntStream.range(0, call.getValue().size())
                        .filter(place -> value.equals(call.getValue().get(place).source()))
                        .mapToObj(place -> new Use(call.getKey(), place)))
                .toList();
        return uses.size() == 1 && !escaped.contains(value) ? uses.getFirst() : null;
    }

    /** The instructions that push a parameter. Null unless it is declared as a table. */
    @Nullable
    List<AbstractInsnNode> loadsOfTable(int parameter) {
        Integer slot = tableSlots.get(parameter);
        return slot == null
                ? null
                : Arrays.stream(method.instructions.toArray())
                        .filter(each -> each.getOpcode() == Opcodes.ALOAD && ((VarInsnNode) each).var == slot)
                        .toList();
    }

    /** For a read of a table, the parts that every key which it can find has in common with the parameters. */
    Map<Integer, Argument> fixedPartsOf(MethodInsnNode read) {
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
                yield firstOf(from).equals(firstOf(to))
                                || beginsNext(to, firstOf(from).get(0))
                        ? firstOf(from)
                        : Map.of();
            }
            default -> Map.of();
        };
    }

    /** The same in terms of this method's parameters, given those of a method that it calls or makes a lambda of. */
    Map<Integer, Argument> fixedPartsOf(AbstractInsnNode call, Map<Integer, Argument> inCallee) {
        List<Traced> operands = calls.getOrDefault(call, List.of());
        Map<Integer, Argument> fixed = new HashMap<>();
        inCallee.forEach((part, argument) -> {
            if (argument.parameter() >= operands.size()) {
                return;
            }
            Traced given = operands.get(argument.parameter());
            if (part == WHOLE && argument.accessor().isEmpty()) {
                fixed.putAll(partsOf(given));
            } else if (inCaller(argument, given).source() instanceof Argument own) {
                fixed.put(part, own);
            }
        });
        return fixed;
    }

    /** What a callee's parameter, or its accessor, stands for in the method that has given it a value. */
    private static Traced inCaller(Argument argument, Traced given) {
        if (argument.accessor().isEmpty()) {
            return given;
        }
        return new Traced(
                1,
                given.source() instanceof Argument own && own.accessor().isEmpty()
                        ? new Argument(own.parameter(), argument.accessor())
                        : null);
    }

    private Map<Integer, Argument> partsOf(Traced key) {
        if (key.source() instanceof Argument argument) {
            return Map.of(WHOLE, argument);
        }
        List<Traced> values = parts.getOrDefault(key.source(), List.of());
        Map<Integer, Argument> fixed = new HashMap<>();
        for (int place = 0; place < values.size(); place++) {
            if (values.get(place).source() instanceof Argument argument) {
                fixed.put(place, argument);
            }
        }
        return fixed;
    }

    private Map<Integer, Argument> firstOf(Traced key) {
        Argument first = partsOf(key).get(0);
        return first == null ? Map.of() : Map.of(0, first);
    }

    /** As {@code new Key(id + 1, 0)} does, which is taken to mean the first key after those of {@code id}. */
    private boolean beginsNext(Traced key, @Nullable Argument id) {
        List<Traced> values = parts.getOrDefault(key.source(), List.of());
        return id != null
                && !values.isEmpty()
                && new Successor(id).equals(values.getFirst().source())
                && values.stream().skip(1).allMatch(KeyTracer::isLeast);
    }

    private static boolean isLeast(Traced value) {
        return is(value, Opcodes.ICONST_0)
                || is(value, Opcodes.LCONST_0)
                || (value.source() instanceof Pushed(LdcInsnNode constant) && LEAST.contains(constant.cst));
    }

    @Override
    public @Nullable Traced newValue(@Nullable Type type) {
        return Type.VOID_TYPE.equals(type) ? null : new Traced(type == null ? 1 : type.getSize(), null);
    }

    @Override
    public Traced newParameterValue(boolean isInstanceMethod, int local, Type type) {
        if (type.getDescriptor().equals(KeyedLookups.TABLE_TYPE)) {
            tableSlots.put(parameters, local);
        }
        return new Traced(type.getSize(), new Argument(parameters++, ""));
    }

    @Override
    public Traced newOperation(AbstractInsnNode instruction) {
        return new Traced(sizes.newOperation(instruction).size, new Pushed(instruction));
    }

    @Override
    public Traced copyOperation(AbstractInsnNode instruction, Traced value) {
        if (instruction.getOpcode() == Opcodes.ALOAD
                && value.source() instanceof Argument argument
                && argument.accessor().isEmpty()
                && tableSlots.containsKey(argument.parameter())) {
            return new Traced(1, new Pushed(instruction));
        }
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
        if (array.source() instanceof Pushed created && is(index, Opcodes.ICONST_0)) {
            parts.put(created, List.of(item));
        }
        return new Traced(1, null);
    }

    @Override
    public Traced naryOperation(AbstractInsnNode instruction, List<? extends Traced> operands) {
        int size = sizes.naryOperation(instruction, List.of()).size;
        calls.put(instruction, List.copyOf(operands));
        if (!(instruction instanceof MethodInsnNode call)) {
            return new Traced(size, null);
        }
        Source first = operands.isEmpty() ? null : operands.getFirst().source();
        if (first != null && call.name.equals("<init>")) {
            parts.put(
                    first,
                    keepsItsArguments(call)
                            ? List.copyOf(operands.subList(1, operands.size()))
                            : partsMadeBy(call, operands));
        } else if (call.getOpcode() == Opcodes.INVOKESTATIC
                && isRecord(Type.getReturnType(call.desc).getInternalName())) {
            parts.put(new Pushed(call), partsMadeBy(call, operands));
            return new Traced(size, new Pushed(call));
        }
        if (isBoxing(call)) {
            return new Traced(size, first instanceof Pushed ? null : first);
        }
        if (call.getOpcode() == Opcodes.INVOKEVIRTUAL
                && operands.size() == 1
                && first instanceof Argument whole
                && whole.accessor().isEmpty()) {
            return new Traced(size, new Argument(whole.parameter(), call.name));
        }
        return new Traced(size, null);
    }

    @Override
    public void returnOperation(AbstractInsnNode instruction, Traced value, Traced expected) {
        returned.put(instruction, value);
    }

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

    /** Those of the record that a second constructor makes, or that a static method makes and returns. */
    private List<Traced> partsMadeBy(MethodInsnNode call, List<? extends Traced> operands) {
        boolean constructs = call.name.equals("<init>");
        ClassNode owner = classes.get(call.owner);
        if (owner == null || makers == MOST_MAKERS || (constructs && !isRecord(call.owner))) {
            return List.of();
        }
        var maker = new Maker(call.owner, call.name, call.desc, makers + 1);
        List<Traced> inCallee = made.get(maker);
        if (inCallee == null) {
            inCallee = owner.methods.stream()
                    .filter(callee -> callee.name.equals(call.name) && callee.desc.equals(call.desc))
                    .findAny()
                    .map(callee -> new KeyTracer(classes, owner, callee, maker.depth(), made).partsMade(constructs))
                    .orElse(List.of());
            made.put(maker, inCallee);
        }
        return inCallee.stream()
                .map(part -> switch (part.source()) {
                    case Argument argument -> inCaller(argument, operands.get(argument.parameter()));
                    case Pushed _ when isLeast(part) -> part;
                    case null, default -> new Traced(part.size(), null);
                })
                .toList();
    }

    private List<Traced> partsMade(boolean constructs) {
        if (constructs) {
            return parts.getOrDefault(THIS, List.of());
        }
        return returned.size() == 1
                ? parts.getOrDefault(returned.values().iterator().next().source(), List.of())
                : List.of();
    }

    private boolean isRecord(String name) {
        ClassNode type = classes.get(name);
        return type != null && type.recordComponents != null;
    }

    private boolean keepsItsArguments(MethodInsnNode call) {
        ClassNode record = classes.get(call.owner);
        return record != null
                && !Records.altersArguments(record)
                && Records.canonicalConstructor(record).anyMatch(constructor -> constructor.desc.equals(call.desc));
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
