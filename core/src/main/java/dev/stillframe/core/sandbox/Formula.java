package dev.stillframe.core.sandbox;

import dev.stillframe.core.base.wire.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.RecordComponentNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.Value;

/**
 * A component that a record's constructor makes by a straight line of the JDK's operations on strings and numbers, also through
 * the jar's static methods. Checks, other components and the names of those methods do not count.
 */
@SuppressWarnings("NullAway") // ASM's interpreters return null for an instruction that leaves no value.
final class Formula {
    /** That of a component which is kept as it is given. */
    static final String KEPT = "kept";

    private static final int MOST_CALLS = 200;

    /** Stands for what a method returns, among the fields that it sets. */
    private static final String RESULT = "";

    private static final BasicInterpreter KINDS = new BasicInterpreter();

    /** @param plain whether the text says all about the value, so that none of the jar's code can lie behind it */
    private record Term(int getSize, String text, boolean plain) implements Value {
        static Term unknown(int size) {
            return new Term(size, "", false);
        }

        Term or(Term other) {
            return equals(other) ? this : unknown(Math.min(getSize, other.getSize));
        }
    }

    private record Call(MethodNode method, List<? extends Term> arguments) {}

    private final Classes classes;
    private final Map<Call, Map<String, Term>> traced = new HashMap<>();

    private Formula(Classes classes) {
        this.classes = classes;
    }

    /** Null if it is made in any other way. */
    static @Nullable String of(Classes classes, ClassNode record, String component) {
        if (!Records.altersArguments(record)) {
            return KEPT;
        }
        List<Term> arguments = new ArrayList<>(List.of(Term.unknown(1)));
        for (RecordComponentNode given : record.recordComponents) {
            Type type = Type.getType(given.descriptor);
            String text = given.name.equals(component) ? KEPT : given.name + " " + given.descriptor;
            arguments.add(new Term(type.getSize(), text, Callbacks.isPlain(type)));
        }
        MethodNode constructor = Records.canonicalConstructor(record).findAny().orElseThrow();
        Term made = new Formula(classes)
                .trace(record, new Call(constructor, arguments))
                .get(component);
        return made != null && (made.plain() || made.text().equals(KEPT)) ? made.text() : null;
    }

    /** A call that is under way has no result yet. */
    private Map<String, Term> trace(ClassNode type, Call call) {
        if (traced.size() < MOST_CALLS && traced.putIfAbsent(call, Map.of()) == null) {
            var tracer = new Tracer(call);
            try {
                new Analyzer<>(tracer).analyze(type.name, call.method());
                traced.put(call, tracer.outputs);
            } catch (AnalyzerException _) {
                // The JVM will refuse such code too.
            }
        }
        return traced.getOrDefault(call, Map.of());
    }

    /** Whether it runs none of the jar's code, and makes nothing that another statement could change. */
    private boolean isPlain(AbstractInsnNode operation) {
        return switch (operation) {
            case MethodInsnNode call -> classes.get(call.owner) == null && returnsPlainValue(call.desc);
            case InvokeDynamicInsnNode dynamic -> dynamic.name.equals("makeConcatWithConstants");
            case FieldInsnNode field -> classes.get(field.owner) == null;
            default ->
                switch (operation.getOpcode()) {
                    case Opcodes.NEW, Opcodes.NEWARRAY, Opcodes.ANEWARRAY, Opcodes.MULTIANEWARRAY -> false;
                    default -> true;
                };
        };
    }

    private static boolean returnsPlainValue(String descriptor) {
        Type result = Type.getReturnType(descriptor);
        return result.getSort() < Type.ARRAY || result.equals(Type.getType(String.class));
    }

    private final class Tracer extends Interpreter<Term> {
        private final Call call;
        private final Map<String, Term> outputs = new HashMap<>();
        private int parameters;

        Tracer(Call call) {
            super(Opcodes.ASM9);
            this.call = call;
        }

        @Override
        public Term newValue(@Nullable Type type) {
            return Type.VOID_TYPE.equals(type) ? null : Term.unknown(type == null ? 1 : type.getSize());
        }

        @Override
        public Term newParameterValue(boolean isInstanceMethod, int local, Type type) {
            return call.arguments().get(parameters++);
        }

        @Override
        public Term newOperation(AbstractInsnNode instruction) throws AnalyzerException {
            return made(instruction, KINDS.newOperation(instruction), List.of());
        }

        @Override
        public Term copyOperation(AbstractInsnNode instruction, Term value) {
            return value;
        }

        @Override
        public Term unaryOperation(AbstractInsnNode instruction, Term value) throws AnalyzerException {
            return instruction.getOpcode() == Opcodes.CHECKCAST
                    ? value
                    : made(instruction, KINDS.unaryOperation(instruction, null), List.of(value));
        }

        @Override
        public Term binaryOperation(AbstractInsnNode instruction, Term first, Term second) throws AnalyzerException {
            if (instruction instanceof FieldInsnNode put && call.method().name.equals("<init>")) {
                outputs.merge(put.name, second, Term::or);
            }
            return made(instruction, KINDS.binaryOperation(instruction, null, null), List.of(first, second));
        }

        @Override
        public Term ternaryOperation(AbstractInsnNode instruction, Term first, Term second, Term third) {
            return null;
        }

        @Override
        public Term naryOperation(AbstractInsnNode instruction, List<? extends Term> values) throws AnalyzerException {
            Term made = made(instruction, KINDS.naryOperation(instruction, null), values);
            if (made == null
                    || !(instruction instanceof MethodInsnNode callee)
                    || callee.getOpcode() != Opcodes.INVOKESTATIC) {
                return made;
            }
            if (callee.owner.equals("java/util/Objects") && callee.name.equals("requireNonNull")) {
                return values.getFirst();
            }
            ClassNode owner = classes.get(callee.owner);
            return owner == null
                    ? made
                    : owner.methods.stream()
                            .filter(method -> method.name.equals(callee.name) && method.desc.equals(callee.desc))
                            .findAny()
                            .map(method ->
                                    trace(owner, new Call(method, values)).get(RESULT))
                            .orElse(made);
        }

        /** Which way it came depends on a condition. */
        @Override
        public Term merge(Term first, Term second) {
            return first.or(second);
        }

        @Override
        public void returnOperation(AbstractInsnNode instruction, Term value, Term expected) {
            outputs.merge(RESULT, value, Term::or);
        }

        private Term made(AbstractInsnNode operation, @Nullable BasicValue kind, List<? extends Term> operands) {
            if (kind == null) {
                return null;
            }
            if (!isPlain(operation) || !operands.stream().allMatch(Term::plain)) {
                return Term.unknown(kind.getSize());
            }
            byte[] text = (Listing.describe(operation) + operands).getBytes(StandardCharsets.UTF_8);
            return new Term(
                    kind.getSize(), HexFormat.of().formatHex(Sha256.create().digest(text)), true);
        }
    }
}
