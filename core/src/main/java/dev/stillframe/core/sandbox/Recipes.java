package dev.stillframe.core.sandbox;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * What records' constructors make each component of: the arguments, constants and operations that flow into it, also through
 * the jar's static methods. Checks, other components and the names of those methods do not count, so two versions with one
 * recipe very likely make the same value.
 */
final class Recipes {
    private static final int MOST_DEPTH = 8;

    /** Stands for what a method returns, among the fields that it sets. */
    private static final String RESULT = "";

    private final Classes classes;
    private final Map<MethodNode, Map<String, Set<AbstractInsnNode>>> traced = new HashMap<>();
    private final Set<MethodNode> tracing = new HashSet<>();

    private Recipes(Classes classes) {
        this.classes = classes;
    }

    /** By record and component, as in {@code shop.Order.buyer}. A component that is kept as it is given has none. */
    static Map<String, Set<String>> of(Classes classes) {
        var recipes = new Recipes(classes);
        Map<String, Set<String>> all = new HashMap<>();
        for (ClassNode type : classes.all()) {
            if (Records.altersArguments(type)) {
                Records.canonicalConstructor(type).forEach(constructor -> recipes.add(type, constructor, all));
            }
        }
        return Map.copyOf(all);
    }

    private void add(ClassNode type, MethodNode constructor, Map<String, Set<String>> all) {
        trace(type, constructor).forEach((component, sources) -> {
            Set<String> recipe =
                    sources.stream().map(source -> describe(source, type)).collect(Collectors.toUnmodifiableSet());
            if (!recipe.equals(Set.of(component))) {
                all.put(Bytecode.javaName(type.name) + "." + component, recipe);
            }
        });
    }

    private Map<String, Set<AbstractInsnNode>> trace(ClassNode type, MethodNode method) {
        Map<String, Set<AbstractInsnNode>> outputs = traced.get(method);
        if (outputs == null) {
            outputs = new HashMap<>();
            tracing.add(method);
            try {
                new Analyzer<>(new Tracer(method, outputs)).analyze(type.name, method);
            } catch (AnalyzerException _) {
                // The JVM will refuse such code too.
            }
            tracing.remove(method);
            traced.put(method, outputs);
        }
        return outputs;
    }

    private static String describe(AbstractInsnNode source, ClassNode record) {
        if (source instanceof VarInsnNode parameter) {
            return parameter.var < 0 ? "this" : record.recordComponents.get(parameter.var).name;
        }
        return source.getOpcode() + " "
                + switch (source) {
                    case MethodInsnNode call -> call.name + call.desc;
                    case FieldInsnNode field -> field.name;
                    case LdcInsnNode constant -> constant.cst;
                    case IntInsnNode number -> number.operand;
                    case IincInsnNode increment -> increment.incr;
                    case InvokeDynamicInsnNode dynamic ->
                        Arrays.stream(dynamic.bsmArgs)
                                .filter(String.class::isInstance)
                                .toList();
                    default -> "";
                };
    }

    /** Gives each value all the instructions that it comes from. A load stands for the parameter of that number. */
    private final class Tracer extends SourceInterpreter {
        private final MethodNode method;
        private final Map<String, Set<AbstractInsnNode>> outputs;
        private int parameters;

        Tracer(MethodNode method, Map<String, Set<AbstractInsnNode>> outputs) {
            super(Opcodes.ASM9);
            this.method = method;
            this.outputs = outputs;
        }

        @Override
        public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
            int number = isInstanceMethod && local == 0 ? -1 : parameters++;
            return new SourceValue(type.getSize(), new VarInsnNode(Opcodes.ALOAD, number));
        }

        @Override
        public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
            return value;
        }

        @Override
        public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
            return instruction.getOpcode() == Opcodes.CHECKCAST
                    ? value
                    : joined(super.unaryOperation(instruction, value), List.of(value));
        }

        @Override
        public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue first, SourceValue second) {
            if (instruction instanceof FieldInsnNode put && method.name.equals("<init>")) {
                output(put.name, second);
            }
            return joined(super.binaryOperation(instruction, first, second), List.of(first, second));
        }

        @Override
        public SourceValue naryOperation(AbstractInsnNode instruction, List<? extends SourceValue> values) {
            SourceValue made = super.naryOperation(instruction, values);
            if (!(instruction instanceof MethodInsnNode call) || call.getOpcode() != Opcodes.INVOKESTATIC) {
                return joined(made, values);
            }
            if (call.owner.equals("java/util/Objects") && call.name.equals("requireNonNull")) {
                return values.getFirst();
            }
            return resultOf(call).map(sources -> inlined(sources, made, values)).orElseGet(() -> joined(made, values));
        }

        @Override
        public void returnOperation(AbstractInsnNode instruction, SourceValue value, SourceValue expected) {
            output(RESULT, value);
        }

        private Optional<Set<AbstractInsnNode>> resultOf(MethodInsnNode call) {
            ClassNode owner = classes.get(call.owner);
            if (owner == null || tracing.size() == MOST_DEPTH) {
                return Optional.empty();
            }
            return owner.methods.stream()
                    .filter(callee -> callee.name.equals(call.name) && callee.desc.equals(call.desc))
                    .filter(callee -> !tracing.contains(callee))
                    .findAny()
                    .map(callee -> trace(owner, callee).get(RESULT));
        }

        private void output(String name, SourceValue value) {
            outputs.computeIfAbsent(name, _ -> new HashSet<>()).addAll(value.insns);
        }

        private static SourceValue inlined(
                Set<AbstractInsnNode> callees, SourceValue made, List<? extends SourceValue> arguments) {
            Set<AbstractInsnNode> sources = new HashSet<>();
            for (AbstractInsnNode source : callees) {
                sources.addAll(
                        source instanceof VarInsnNode parameter ? arguments.get(parameter.var).insns : Set.of(source));
            }
            return new SourceValue(made.size, sources);
        }

        private static SourceValue joined(SourceValue made, List<? extends SourceValue> operands) {
            Set<AbstractInsnNode> sources = new HashSet<>(made.insns);
            operands.forEach(operand -> sources.addAll(operand.insns));
            return new SourceValue(made.size, sources);
        }
    }
}
