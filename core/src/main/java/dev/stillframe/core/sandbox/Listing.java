package dev.stillframe.core.sandbox;

import dev.stillframe.core.base.wire.Sha256;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.RecordComponentNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Every instruction of a record's constructor, and of the jar's code that it leads to. Line numbers, the names of lambdas,
 * components that are only kept and constants that it does not use do not count.
 */
final class Listing {
    private final Classes classes;
    private final MessageDigest digest = Sha256.create();
    private final Map<MethodNode, Integer> numbers = new HashMap<>();
    private final ArrayDeque<MethodNode> unlisted = new ArrayDeque<>();
    private final Map<String, MethodNode> initializers = new HashMap<>();

    private Listing(Classes classes) {
        this.classes = classes;
    }

    static String digestOf(Classes classes, ClassNode record, MethodNode constructor) {
        Map<Integer, String> locals = new HashMap<>(Map.of(0, "this"));
        int slot = 1;
        for (RecordComponentNode component : record.recordComponents) {
            locals.put(slot, component.name);
            slot += Type.getType(component.descriptor).getSize();
        }
        var listing = new Listing(classes);
        listing.list(constructor, locals, slot);
        while (!listing.unlisted.isEmpty()) {
            listing.list(listing.unlisted.remove(), Map.of(), 0);
        }
        return HexFormat.of().formatHex(listing.digest.digest());
    }

    /** An instruction with its operands, but for local variables, labels and method handles. */
    static String describe(AbstractInsnNode instruction) {
        return instruction.getOpcode() + " "
                + switch (instruction) {
                    case MethodInsnNode call -> call.owner + "." + call.name + call.desc;
                    case FieldInsnNode field -> field.owner + "." + field.name;
                    case TypeInsnNode type -> type.desc;
                    case LdcInsnNode constant -> constant.cst;
                    case IntInsnNode number -> number.operand;
                    case IincInsnNode increment -> increment.incr;
                    case LookupSwitchInsnNode choice -> choice.keys;
                    case TableSwitchInsnNode choice -> choice.min;
                    case InvokeDynamicInsnNode dynamic ->
                        Arrays.stream(dynamic.bsmArgs)
                                .filter(argument -> !(argument instanceof Handle))
                                .toList();
                    default -> "";
                };
    }

    /** Locals without a name are counted from {@code firstUnnamed}. */
    private void list(MethodNode method, Map<Integer, String> names, int firstUnnamed) {
        Map<LabelNode, Integer> places = new HashMap<>();
        var listed = new ArrayDeque<AbstractInsnNode>();
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof LabelNode label) {
                places.put(label, listed.size());
            } else if (keepsComponent(instruction, names)) {
                listed.removeLast();
                listed.removeLast();
            } else if (instruction.getOpcode() >= 0) {
                listed.add(instruction);
            }
        }
        for (AbstractInsnNode instruction : listed) {
            Object operands = switch (instruction) {
                case VarInsnNode local -> names.getOrDefault(local.var, String.valueOf(local.var - firstUnnamed));
                case IincInsnNode local -> names.getOrDefault(local.var, String.valueOf(local.var - firstUnnamed));
                case JumpInsnNode jump -> places.get(jump.label);
                case LookupSwitchInsnNode choice -> placesOf(choice.dflt, choice.labels, places);
                case TableSwitchInsnNode choice -> placesOf(choice.dflt, choice.labels, places);
                case MethodInsnNode call -> callees(call.owner, call.name, call.desc);
                case InvokeDynamicInsnNode dynamic -> handles(dynamic);
                case FieldInsnNode field when field.getOpcode() == Opcodes.GETSTATIC -> initializersOf(field);
                case TypeInsnNode type when type.getOpcode() == Opcodes.NEW -> methodsOf(type.desc);
                default -> "";
            };
            add(describe(instruction) + " " + operands);
        }
        method.tryCatchBlocks.forEach(
                block -> add(block.type + placesOf(block.handler, List.of(block.start, block.end), places)));
    }

    private static boolean keepsComponent(AbstractInsnNode instruction, Map<Integer, String> names) {
        return instruction instanceof FieldInsnNode put
                && put.getOpcode() == Opcodes.PUTFIELD
                && put.getPrevious() instanceof VarInsnNode value
                && value.getPrevious() instanceof VarInsnNode
                && put.name.equals(names.get(value.var));
    }

    private static List<Integer> placesOf(LabelNode first, List<LabelNode> others, Map<LabelNode, Integer> places) {
        return Stream.concat(Stream.of(first), others.stream()).map(places::get).toList();
    }

    private List<String> handles(InvokeDynamicInsnNode dynamic) {
        return Arrays.stream(dynamic.bsmArgs)
                .filter(Handle.class::isInstance)
                .map(Handle.class::cast)
                .map(handle -> (handle.getName().startsWith("lambda$") ? "" : handle.toString())
                        + callees(handle.getOwner(), handle.getName(), handle.getDesc()))
                .toList();
    }

    /** The numbers of the jar's methods that a call may run: inherited ones and overriding ones too. */
    private List<Integer> callees(String owner, String name, String descriptor) {
        if (classes.get(owner) == null) {
            return List.of();
        }
        var ancestors = classes.ancestry(owner);
        return reach(
                type -> ancestors.contains(type.name)
                        || classes.ancestry(type.name).contains(owner),
                method -> method.name.equals(name) && method.desc.equals(descriptor));
    }

    /** The JDK may call any method of an object that it is given, such as a comparator. */
    private List<Integer> methodsOf(String name) {
        return reach(
                type -> type.name.equals(name) && type.recordComponents == null,
                method -> (method.access & Opcodes.ACC_STATIC) == 0);
    }

    private List<Integer> initializersOf(FieldInsnNode field) {
        List<String> owners = classes.get(field.owner) == null ? List.of() : List.copyOf(classes.ancestry(field.owner));
        return classes.all().stream()
                .filter(type -> owners.contains(type.name))
                .flatMap(type -> type.methods.stream()
                        .filter(method -> method.name.equals("<clinit>"))
                        .map(method -> initializers.computeIfAbsent(
                                type.name + "." + field.name, _ -> Initializers.of(method, field.name))))
                .map(this::numberOf)
                .toList();
    }

    private List<Integer> reach(Predicate<ClassNode> types, Predicate<MethodNode> methods) {
        return classes.all().stream()
                .filter(type -> type.methods.stream().anyMatch(methods) && types.test(type))
                .flatMap(type -> type.methods.stream().filter(methods))
                .map(this::numberOf)
                .toList();
    }

    private int numberOf(MethodNode method) {
        if (numbers.putIfAbsent(method, numbers.size()) == null) {
            unlisted.add(method);
        }
        return numbers.getOrDefault(method, 0);
    }

    private void add(String line) {
        digest.update((line + "\n").getBytes(StandardCharsets.UTF_8));
    }
}
