package dev.stillframe.core.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the treatment of a method or a field that service code uses, also one that its own classes inherit. */
final class Members {
    /** Any object may get these from {@link Object}, so they are treated alike whichever class is named. */
    private static final Set<String> UNIVERSAL =
            Set.of("equals(Ljava/lang/Object;)Z", "hashCode()I", "toString()Ljava/lang/String;");

    /** What a compiler names for a value that is one of two collections. They have the members of their interfaces. */
    private static final Set<String> SKELETONS = Set.of(
            "java/util/AbstractCollection", "java/util/AbstractList", "java/util/AbstractSet", "java/util/AbstractMap");

    private static final Treatment UNLISTED = new Treatment.Refused("see docs/build/determinism.md for what is");
    private static final Treatment MISSING = new Treatment.Refused("its class is not in the jar; bundle it");
    private static final Treatment IDENTITY =
            new Treatment.Refused("it shows the object's identity, which differs between replicas; use its fields");

    private final Classes classes;
    private final Map<String, Treatment> known = new HashMap<>();

    Members(Classes classes) {
        this.classes = classes;
    }

    Treatment of(MethodInsnNode call) {
        if (call.getOpcode() == Opcodes.INVOKESPECIAL && UNIVERSAL.contains(call.name + call.desc)) {
            // A replacement would call the override again, so a call to super stays as it is, or is refused.
            boolean steady = call.name.equals("equals")
                    || classes.ancestry(call.owner).stream()
                            .anyMatch(type -> declares(type, call.name, call.desc)
                                    || (type.equals("java/lang/Enum") && call.name.equals("toString")));
            return steady ? Treatment.UNCHANGED : IDENTITY;
        }
        return of(call.owner, call.name, call.desc);
    }

    Treatment of(String owner, String name, String descriptor) {
        return known.computeIfAbsent(owner + "." + name + descriptor, _ -> resolve(owner, name, descriptor));
    }

    private Treatment resolve(String owner, String name, String descriptor) {
        if (owner.startsWith("[") && name.equals("clone")) {
            return new Treatment.Charged(List.of(Charge.MAKES));
        }
        boolean universal = owner.startsWith("[") || UNIVERSAL.contains(name + descriptor);
        String start = universal ? Bytecode.OBJECT : owner;
        boolean own = classes.get(start) != null;
        if (own && name.equals(AllowList.EXTEND)) {
            return Treatment.UNCHANGED;
        }
        if (!own && Classes.outside(start) == null) {
            return start.startsWith("javax/") || start.startsWith("jdk/") || start.startsWith("sun/")
                    ? UNLISTED
                    : MISSING;
        }
        boolean listed = own || AllowList.RULES.admits(start);
        // Any of the JDK's exceptions may be caught, and then has the members of those that are listed.
        boolean inherits = !name.startsWith("<")
                && (listed
                        || SKELETONS.contains(start)
                        || classes.ancestry(start).contains("java/lang/Throwable"));
        for (String type : inherits ? classes.ancestry(start) : List.of(start)) {
            // A stack has the members of any list, though the class between them is refused.
            if (start.equals("java/util/Stack") && type.equals("java/util/Vector")) {
                continue;
            }
            if (declares(type, name, descriptor)) {
                return Treatment.UNCHANGED;
            }
            Treatment treatment = AllowList.RULES.find(type, name, descriptor, () -> covers(type, name, descriptor));
            if (treatment != null) {
                return treatment;
            }
        }
        return UNLISTED;
    }

    private boolean declares(String type, String name, String descriptor) {
        ClassNode node = classes.get(type);
        return node != null
                && (node.methods.stream().anyMatch(method -> method.name.equals(name) && method.desc.equals(descriptor))
                        || node.fields.stream()
                                .anyMatch(field -> field.name.equals(name) && field.desc.equals(descriptor)));
    }

    /** Whether a wildcard among a class's rules covers a member. */
    private static boolean covers(String owner, String name, String descriptor) {
        Class<?> type = Classes.outside(owner);
        if (type == null) {
            return false;
        }
        if (!descriptor.startsWith("(")) {
            return Arrays.stream(type.getDeclaredFields())
                    .anyMatch(field -> field.getName().equals(name));
        }
        List<Type> signature = new ArrayList<>(List.of(Type.getArgumentTypes(descriptor)));
        signature.add(Type.getReturnType(descriptor));
        return Arrays.stream(type.getDeclaredMethods())
                        .anyMatch(method -> method.getName().equals(name))
                && signature.stream().allMatch(Members::isAdmitted);
    }

    private static boolean isAdmitted(Type type) {
        Type element = type.getSort() == Type.ARRAY ? type.getElementType() : type;
        return element.getSort() != Type.OBJECT || AllowList.RULES.admits(element.getInternalName());
    }
}
