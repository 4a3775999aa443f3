package dev.stillframe.core.sandbox;

import dev.stillframe.core.base.wire.Sha256;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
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
 * Every instruction of a record's constructor, of the jar's code that it leads to, and of the code that has made or may speak for
 * the values that it uses. Line numbers, the names of lambdas, components that are only kept and constants that it does not use
 * do not count.
 */
final class Listing {
    private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)");

    private final Classes classes;
    private final MessageDigest digest = Sha256.create();
    private final Map<MethodNode, Integer> numbers = new HashMap<>();
    private final ArrayDeque<MethodNode> unlisted = new ArrayDeque<>();
    private final Map<String, MethodNode> initializers = new HashMap<>();
    private final Set<ClassNode> constructed = new HashSet<>();

    /** The records and enums of which the listed code may hold an instance, by name. */
    private final SortedMap<String, ClassNode> met = new TreeMap<>();

    /** The classes whose members the listed code names. */
    private final Set<String> owners = new HashSet<>();

    /** The types that the listed code tells values apart by. */
    private final SortedSet<String> tested = new TreeSet<>();

    /** See {@link Callbacks}. */
    private boolean callsBack;

    /** Whether the code may notice a constant that it is not given: it can list them, or survive a failed {@code valueOf}. */
    private boolean seesNewConstants;

    private Listing(Classes classes) {
        this.classes = classes;
    }

    /** One for the code, and one for each constant of the enums that it looks into, so that those may gain more. A constant's follows its name and an equals sign. */
    static Set<String> digestsOf(Classes classes, ClassNode record) {
        var code = new Listing(classes);
        code.listConstructor(record);
        Set<String> digests = new HashSet<>();
        if (record.signature != null && record.signature.startsWith("<")) {
            digests.add(Sandbox.GENERIC);
            // Only a method's signature says what its type variables stand for.
            code.meet(Bytecode.OBJECT);
        }
        code.finish();
        SortedMap<String, String> constants = code.digestsOfConstants();
        if (code.seesNewConstants) {
            new TreeSet<>(constants.values()).forEach(code::add);
        }
        constants.forEach((name, digest) -> digests.add(name + "=" + digest));
        digests.add(code.digest());
        return Set.copyOf(digests);
    }

    private SortedMap<String, String> digestsOfConstants() {
        SortedMap<String, String> digests = new TreeMap<>();
        Set<ClassNode> done = new HashSet<>();
        for (var next = new ArrayDeque<>(enumsLookedInto()); !next.isEmpty(); ) {
            ClassNode type = next.remove();
            for (FieldNode field : done.add(type) ? type.fields : List.<FieldNode>of()) {
                if (Bytecode.has(field.access, Opcodes.ACC_ENUM)) {
                    var constant = new Listing(classes);
                    constant.callsBack = true;
                    constant.initializersOf(type.name, field.name);
                    constant.finish();
                    digests.put(type.name + "." + field.name, constant.digest());
                    next.addAll(constant.enumsLookedInto());
                }
            }
        }
        return digests;
    }

    private List<ClassNode> enumsLookedInto() {
        return met.values().stream()
                .filter(Listing::isEnum)
                .filter(type -> callsBack || !Collections.disjoint(owners, classes.ancestry(type.name)))
                .toList();
    }

    private static boolean isEnum(ClassNode type) {
        return type.superName.equals("java/lang/Enum");
    }

    private void finish() {
        Set<String> listedWhole = new HashSet<>();
        do {
            while (!unlisted.isEmpty()) {
                list(unlisted.remove(), Map.of(), 0);
            }
            for (ClassNode type : List.copyOf(met.values())) {
                if (callsBack && !isEnum(type) && listedWhole.add(type.name)) {
                    add(type.name + methodsOf(type.name));
                }
            }
        } while (!unlisted.isEmpty());
        tested.forEach(type -> add(type
                + met.keySet().stream()
                        .filter(name -> classes.ancestry(name).contains(type))
                        .toList()));
    }

    private String digest() {
        return HexFormat.of().formatHex(digest.digest());
    }

    /** As the platform runs it on a value that it decodes. */
    private void listConstructor(ClassNode record) {
        if (!constructed.add(record)) {
            return;
        }
        Map<Integer, String> locals = new HashMap<>(Map.of(0, "this"));
        int slot = 1;
        for (RecordComponentNode component : record.recordComponents) {
            locals.put(slot, component.name);
            slot += Type.getType(component.descriptor).getSize();
        }
        MethodNode constructor = Records.canonicalConstructor(record).findAny().orElseThrow();
        List<AbstractInsnNode> listed = list(constructor, locals, slot);
        List<String> loaded = listed.stream()
                .filter(instruction -> instruction.getOpcode() == Opcodes.ALOAD)
                .map(load -> locals.getOrDefault(((VarInsnNode) load).var, ""))
                .toList();
        long puts = listed.stream()
                .filter(put -> put.getOpcode() == Opcodes.PUTFIELD)
                .count();
        // Besides setting its fields, it calls its parent's constructor.
        if (Collections.frequency(loaded, "this") > puts + 1) {
            meet(record.name);
        }
        record.recordComponents.stream()
                .filter(component -> loaded.contains(component.name))
                .sorted(Comparator.comparing(component -> component.name))
                .forEach(component -> {
                    add(typeOf(component));
                    meetTypesOf(component);
                });
    }

    /** The same JSON may give other values of another type. The jar's types count only by their kind, as their names may change. */
    private String typeOf(RecordComponentNode component) {
        return CLASS_IN_SIGNATURE.matcher(signatureOf(component)).replaceAll(found -> {
            ClassNode type = classes.get(found.group(1));
            return Matcher.quoteReplacement(type == null ? found.group() : type.superName);
        });
    }

    private static String signatureOf(RecordComponentNode component) {
        return Objects.requireNonNullElse(component.signature, component.descriptor);
    }

    private void meetTypesOf(RecordComponentNode component) {
        meetTypesIn(signatureOf(component));
    }

    private void meetTypesIn(String signature) {
        CLASS_IN_SIGNATURE
                .matcher(signature)
                .results()
                .map(found -> found.group(1))
                .filter(name -> classes.get(name) != null)
                .forEach(this::meet);
    }

    /** With its subtypes, and all that they hold. */
    private void meet(String name) {
        for (ClassNode type : classes.all()) {
            if ((type.recordComponents != null || isEnum(type))
                    && classes.ancestry(type.name).contains(name)
                    && met.put(type.name, type) == null) {
                callsBack |= classes.ancestry(type.name).contains("java/lang/CharSequence");
                if (!isEnum(type)) {
                    type.recordComponents.forEach(this::meetTypesOf);
                }
            }
        }
    }

    /** What a record's constructor has made of a component that the code reads. */
    private String originOf(String owner, String component) {
        ClassNode record = classes.get(owner);
        if (record == null || record.recordComponents == null) {
            return "";
        }
        record.recordComponents.stream()
                .filter(each -> each.name.equals(component))
                .forEach(each -> add(typeOf(each)));
        String formula = Formula.of(classes, record, component);
        if (formula == null) {
            listConstructor(record);
        }
        return String.valueOf(formula);
    }

    private void note(AbstractInsnNode instruction) {
        callsBack |= Callbacks.mayFollow(classes, instruction);
        if (instruction instanceof TypeInsnNode test && test.getOpcode() == Opcodes.INSTANCEOF) {
            tested.add(test.desc);
        } else if (instruction instanceof InvokeDynamicInsnNode choice && choice.name.equals("typeSwitch")) {
            Arrays.stream(choice.bsmArgs)
                    .filter(Type.class::isInstance)
                    .forEach(type -> tested.add(((Type) type).getInternalName()));
        }
        MethodInsnNode call = CallGraph.callOf(instruction);
        if (call != null) {
            owners.add(call.owner);
            seesNewConstants |= call.owner.equals("java/util/EnumSet") || call.name.equals("getEnumConstants");
            if (call.name.equals("<init>")) {
                add(made(call.owner));
            }
        } else if (instruction instanceof FieldInsnNode field && field.getOpcode() != Opcodes.PUTSTATIC) {
            owners.add(field.owner);
            meetTypesIn(field.desc);
        } else if (instruction instanceof LdcInsnNode constant && constant.cst instanceof Type type) {
            tested.add(type.getInternalName());
            meetTypesIn(type.getDescriptor());
        }
    }

    /** The JDK may call any method of an object that it is given, such as a comparator. */
    private String made(String name) {
        ClassNode type = classes.get(name);
        if (type != null && type.recordComponents != null) {
            meet(name);
            return "";
        }
        return methodsOf(name).toString();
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
                        dynamic.desc
                                + Arrays.stream(dynamic.bsmArgs)
                                        .filter(argument -> !(argument instanceof Handle))
                                        .toList();
                    default -> "";
                };
    }

    /** Locals without a name are counted from {@code firstUnnamed}. */
    private List<AbstractInsnNode> list(MethodNode method, Map<Integer, String> names, int firstUnnamed) {
        Map<LabelNode, Integer> places = new HashMap<>();
        var listed = new ArrayDeque<AbstractInsnNode>();
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof LabelNode label) {
                places.put(label, listed.size());
            } else if (keepsComponent(instruction, names) || copiesComponent(instruction, names)) {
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
                case FieldInsnNode field
                when field.getOpcode() == Opcodes.GETSTATIC -> initializersOf(field.owner, field.name);
                case FieldInsnNode field
                when field.getOpcode() == Opcodes.GETFIELD -> originOf(field.owner, field.name);
                default -> "";
            };
            add(describe(instruction) + " " + operands);
            note(instruction);
        }
        method.tryCatchBlocks.forEach(
                block -> add(block.type + placesOf(block.handler, List.of(block.start, block.end), places)));
        seesNewConstants |= !method.tryCatchBlocks.isEmpty();
        return List.copyOf(listed);
    }

    private static boolean keepsComponent(AbstractInsnNode instruction, Map<Integer, String> names) {
        return instruction instanceof FieldInsnNode put
                && put.getOpcode() == Opcodes.PUTFIELD
                && put.getPrevious() instanceof VarInsnNode value
                && value.getPrevious() instanceof VarInsnNode
                && put.name.equals(names.get(value.var));
    }

    /** As in {@code items = List.copyOf(items)}, which changes no decoded value. */
    private static boolean copiesComponent(AbstractInsnNode instruction, Map<Integer, String> names) {
        return instruction instanceof VarInsnNode store
                && store.getOpcode() == Opcodes.ASTORE
                && names.containsKey(store.var)
                && store.getPrevious() instanceof MethodInsnNode call
                && (call.owner + "." + call.name).matches("java/util/(List|Set|Map).copyOf")
                && call.getPrevious() instanceof VarInsnNode load
                && load.var == store.var;
    }

    private static List<Integer> placesOf(LabelNode first, List<LabelNode> others, Map<LabelNode, Integer> places) {
        return Stream.concat(Stream.of(first), others.stream()).map(places::get).toList();
    }

    private List<String> handles(InvokeDynamicInsnNode dynamic) {
        return Arrays.stream(dynamic.bsmArgs)
                .filter(Handle.class::isInstance)
                .map(Handle.class::cast)
                .map(handle -> (handle.getName().startsWith("lambda$") ? "" : handle.toString())
                        + (handle.getTag() == Opcodes.H_GETFIELD
                                ? originOf(handle.getOwner(), handle.getName())
                                : callees(handle.getOwner(), handle.getName(), handle.getDesc())))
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

    /** Inherited ones too. */
    private List<Integer> methodsOf(String name) {
        Set<String> ancestors = classes.get(name) == null ? Set.of() : classes.ancestry(name);
        return reach(
                type -> ancestors.contains(type.name),
                method -> !Bytecode.has(method.access, Opcodes.ACC_STATIC) && !method.name.equals("<init>"));
    }

    private List<Integer> initializersOf(String owner, String field) {
        Set<String> ancestors = classes.get(owner) == null ? Set.of() : classes.ancestry(owner);
        return classes.all().stream()
                .filter(type -> ancestors.contains(type.name))
                .flatMap(type -> type.methods.stream()
                        .filter(method -> method.name.equals("<clinit>"))
                        .map(method -> initializers.computeIfAbsent(
                                type.name + "." + field, _ -> Initializers.of(method, field))))
                .map(this::numberOf)
                .toList();
    }

    private List<Integer> reach(Predicate<ClassNode> types, Predicate<MethodNode> methods) {
        List<ClassNode> having = classes.all().stream()
                .filter(type -> type.methods.stream().anyMatch(methods) && types.test(type))
                .toList();
        if (having.size() > 1) {
            // Which of them runs depends on whose each is.
            having.forEach(type -> add(type.name));
        }
        return having.stream()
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
