package dev.stillframe.core.sandbox;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * One walk for {@link Fingerprints}, by rapid type analysis. An instance method counts if its class may have an instance, and either some reached
 * code or the JDK may call one of its name. A static field counts by its value, and not by its initializer. Line numbers and the names of lambdas
 * do not count, since an edit anywhere in a file changes them.
 */
final class ReachedCode {
    /** Bounds the time that a jar takes to load. */
    private static final int MOST_WORDS = 2_000_000;

    private final Fingerprints jar;
    private final Classes classes;
    private final ReachedValues values;
    private final MessageDigest digest = Sha256.create();
    private final Encoder buffer = new Encoder();
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private final Map<MethodNode, Integer> methods = new HashMap<>();

    /** Each class that may have an instance, and the names of the methods that the JDK knows it to have. */
    private final Map<String, Set<String>> instantiated = new LinkedHashMap<>();

    /** The names and descriptors of the instance methods that are called. */
    private final Set<String> invoked = new HashSet<>();

    private int words;
    private boolean inDoubt;

    ReachedCode(Fingerprints jar) {
        this.jar = jar;
        this.classes = jar.classes;
        this.values = new ReachedValues(jar, this);
    }

    /** Null if in doubt. */
    @Nullable
    String hash(Collection<Class<?>> stored, Object[] constants) {
        stored.forEach(this::store);
        Arrays.stream(constants).forEach(values::add);
        do {
            while (!waiting.isEmpty() && !inDoubt) {
                waiting.removeFirst().run();
            }
            instantiated.forEach(this::dispatch);
        } while (!waiting.isEmpty() && !inDoubt);
        return inDoubt ? null : HexFormat.of().formatHex(digest.digest());
    }

    /** Each has its length, so that no two lists of words give the same bytes. */
    void write(@Nullable Object... parts) {
        buffer.truncate(0).varint(parts.length);
        for (Object part : parts) {
            String word = String.valueOf(part);
            buffer.varint(word.length());
            for (int i = 0; i < word.length(); i++) {
                buffer.varint(word.charAt(i));
            }
        }
        digest.update(buffer.buffer(), 0, buffer.size());
        words += parts.length;
        inDoubt |= words > MOST_WORDS;
    }

    void doubt() {
        inDoubt = true;
    }

    void later(Runnable work) {
        waiting.add(work);
    }

    private void store(Class<?> type) {
        String name = Type.getInternalName(type);
        instantiate(name);
        if (type.isRecord()) {
            RecordComponent[] components = type.getRecordComponents();
            Type[] parameters = Arrays.stream(components)
                    .map(component -> Type.getType(component.getType()))
                    .toArray(Type[]::new);
            call(true, name, "<init>", Type.getMethodDescriptor(Type.VOID_TYPE, parameters));
            for (RecordComponent component : components) {
                call(false, name, component.getName(), Type.getMethodDescriptor(component.getAccessor()));
            }
        }
    }

    /** An enum's instances can all be had from its class, and so from any of them. */
    void instantiate(String name) {
        write(name);
        ClassNode type = classes.get(name);
        if (type == null || instantiated.containsKey(name)) {
            return;
        }
        Set<String> known = new HashSet<>();
        instantiated.put(name, known);
        for (String ancestor : classes.ancestry(name)) {
            ClassNode own = classes.get(ancestor);
            Class<?> outside = own == null ? Classes.outside(ancestor) : null;
            write(ancestor);
            if (own != null) {
                write(own.superName, own.interfaces);
                if (own.superName.equals("java/lang/Enum")) {
                    values.addConstantsOf(ancestor);
                }
                own.fields.stream()
                        .filter(field -> !Bytecode.has(field.access, Opcodes.ACC_STATIC))
                        .forEach(field -> write(field.name, field.desc));
            } else if (outside != null) {
                Arrays.stream(outside.getMethods()).map(Method::getName).forEach(known::add);
            }
        }
    }

    private void dispatch(String name, Set<String> known) {
        for (ClassNode type : ownAncestry(name)) {
            type.methods.stream()
                    .filter(method -> !methods.containsKey(method)
                            && !Bytecode.has(method.access, Opcodes.ACC_STATIC)
                            && (known.contains(method.name) || invoked.contains(method.name + method.desc)))
                    .sorted(Comparator.comparing(method -> method.name + method.desc))
                    .forEach(method -> reach(type, method));
        }
    }

    /** It takes the method of every ancestor that has one, so it need not know which the JVM picks. */
    private void call(boolean direct, String owner, String name, String descriptor) {
        boolean lambda = name.startsWith("lambda$");
        write(owner, lambda ? "" : name, descriptor);
        if (owner.equals(Bytecode.GUEST + "Zones")) {
            write(jar.zones);
        } else if (owner.equals(Bytecode.GUEST + "Formats") && name.equals("ofPattern")) {
            // It refuses some patterns in a jar that names a zone anywhere.
            write(jar.zones.isEmpty());
        }
        if (!direct) {
            invoked.add(name + descriptor);
        }
        if ((direct || lambda) && classes.get(owner) != null) {
            for (ClassNode type : name.equals("<init>") ? ownAncestry(owner).subList(0, 1) : ownAncestry(owner)) {
                write(type.name, type.superName);
                type.methods.stream()
                        .filter(method -> method.name.equals(name) && method.desc.equals(descriptor))
                        .forEach(method -> reach(type, method));
            }
        }
    }

    private void reach(ClassNode type, MethodNode method) {
        if (methods.putIfAbsent(method, methods.size()) == null) {
            later(() -> body(method));
        }
        write(type.name, MethodReferences.isLambda(method) ? "" : method.name, method.desc, methods.get(method));
    }

    private void body(MethodNode method) {
        Map<LabelNode, Integer> places = new HashMap<>();
        List<AbstractInsnNode> instructions = new ArrayList<>();
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof LabelNode label) {
                places.put(label, instructions.size());
            } else if (instruction.getOpcode() >= 0) {
                instructions.add(instruction);
            }
        }
        write(method.access, instructions.size(), method.tryCatchBlocks.size());
        instructions.forEach(instruction -> instruction(instruction, places));
        method.tryCatchBlocks.forEach(
                block -> write(places.get(block.start), places.get(block.end), places.get(block.handler), block.type));
    }

    private void instruction(AbstractInsnNode instruction, Map<LabelNode, Integer> places) {
        int opcode = instruction.getOpcode();
        write(opcode);
        switch (instruction) {
            case InsnNode _ -> {}
            case IntInsnNode number -> write(number.operand);
            case VarInsnNode local -> write(local.var);
            case IincInsnNode increment -> write(increment.var, increment.incr);
            case JumpInsnNode jump -> write(places.get(jump.label));
            case TableSwitchInsnNode table -> write(table.min, places.get(table.dflt), placesOf(table.labels, places));
            case LookupSwitchInsnNode lookup ->
                write(lookup.keys, places.get(lookup.dflt), placesOf(lookup.labels, places));
            case MultiANewArrayInsnNode array -> write(array.desc, array.dims);
            case TypeInsnNode creation when opcode == Opcodes.NEW -> instantiate(creation.desc);
            case TypeInsnNode type -> write(type.desc);
            case LdcInsnNode load -> constant(load.cst);
            case FieldInsnNode field -> field(field);
            case MethodInsnNode call ->
                call(
                        opcode == Opcodes.INVOKESTATIC || opcode == Opcodes.INVOKESPECIAL,
                        call.owner,
                        call.name,
                        call.desc);
            case InvokeDynamicInsnNode dynamic -> dynamic(dynamic);
            default -> doubt();
        }
    }

    private static List<Integer> placesOf(List<LabelNode> labels, Map<LabelNode, Integer> places) {
        return labels.stream().map(places::get).toList();
    }

    private void field(FieldInsnNode field) {
        write(field.owner, field.name, field.desc);
        if (field.getOpcode() == Opcodes.GETSTATIC && classes.get(field.owner) != null) {
            for (ClassNode type : ownAncestry(field.owner)) {
                write(type.name, type.superName);
                if (type.fields.stream().anyMatch(own -> own.name.equals(field.name))) {
                    values.addStatic(type.name, field.name);
                }
            }
        }
    }

    /** A lambda is an instance of the interface that it is made for. */
    void dynamic(InvokeDynamicInsnNode dynamic) {
        write(dynamic.name, dynamic.desc, dynamic.bsm, dynamic.bsmArgs.length);
        constant(Type.getReturnType(dynamic.desc));
        Arrays.stream(dynamic.bsmArgs).forEach(this::constant);
    }

    private void constant(Object constant) {
        switch (constant) {
            case Type type when type.getSort() == Type.OBJECT -> instantiate(type.getInternalName());
            case Handle handle
            when handle.getTag() >= Opcodes.H_INVOKEVIRTUAL -> {
                if (handle.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
                    instantiate(handle.getOwner());
                }
                instruction(MethodReferences.call(handle), Map.of());
            }
            default -> write(constant.getClass().getName(), ReachedValues.exactly(constant));
        }
    }

    private List<ClassNode> ownAncestry(String name) {
        return classes.ancestry(name).stream()
                .map(classes::get)
                .filter(Objects::nonNull)
                .toList();
    }
}
