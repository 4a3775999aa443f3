package dev.stillframe.core.sandbox;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * What records' constructors make each component of: the arguments, constants and operations that flow into it, also through
 * the jar's static methods. Checks, other components and the names of those methods do not count. That says all only of a
 * straight line of operations on strings and numbers. Any other recipe is the {@link Listing} of the whole constructor.
 */
final class Recipes {
    private static final int MOST_DEPTH = 8;

    /** Stands for what a method returns, among the fields that it sets. */
    private static final String RESULT = "";

    /** Among a value's sources, it says that they do not tell how the value is made. */
    private static final AbstractInsnNode OPAQUE = new InsnNode(Opcodes.NOP);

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
            List<String> recipe = sources.stream().allMatch(this::isPlain)
                    ? sources.stream().map(source -> describe(source, type)).toList()
                    : List.of(Listing.digestOf(classes, type, constructor));
            if (!recipe.equals(List.of(component))) {
                all.put(Bytecode.javaName(type.name) + "." + component, Set.of(String.join("\n", recipe)));
            }
        });
    }

    /** Whether it runs none of the jar's code, and makes nothing that another statement could change. */
    private boolean isPlain(AbstractInsnNode source) {
        return switch (source) {
            case MethodInsnNode call -> classes.get(call.owner) == null && returnsPlainValue(call.desc);
            case InvokeDynamicInsnNode dynamic -> dynamic.name.equals("makeConcatWithConstants");
            case FieldInsnNode field -> classes.get(field.owner) == null;
            default ->
                switch (source.getOpcode()) {
                    case Opcodes.NOP, Opcodes.NEW, Opcodes.NEWARRAY, Opcodes.ANEWARRAY, Opcodes.MULTIANEWARRAY -> false;
                    default -> true;
                };
        };
    }

    private static boolean returnsPlainValue(String descriptor) {
        Type result = Type.getReturnType(descriptor);
        return result.getSort() < Type.ARRAY || result.equals(Type.getType(String.class));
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
        return Listing.describe(source);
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

        /** Which way it came depends on a condition. */
        @Override
        public SourceValue merge(SourceValue first, SourceValue second) {
            return first.equals(second) ? first : new SourceValue(Math.min(first.size, second.size), OPAQUE);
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
            outputs.merge(name, value.insns, (first, second) -> first.equals(second) ? first : Set.of(OPAQUE));
        }

        private static SourceValue inlined(
                Set<AbstractInsnNode> callees, SourceValue made, List<? extends SourceValue> arguments) {
            Set<AbstractInsnNode> sources = new LinkedHashSet<>();
            for (AbstractInsnNode source : callees) {
                sources.addAll(
                        source instanceof VarInsnNode parameter ? arguments.get(parameter.var).insns : Set.of(source));
            }
            return new SourceValue(made.size, sources);
        }

        private static SourceValue joined(SourceValue made, List<? extends SourceValue> operands) {
            Set<AbstractInsnNode> sources = new LinkedHashSet<>(made.insns);
            operands.forEach(operand -> sources.addAll(operand.insns));
            return new SourceValue(made.size, sources);
        }
    }
}
