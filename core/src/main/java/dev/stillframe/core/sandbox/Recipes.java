package dev.stillframe.core.sandbox;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.RecordComponentNode;

/**
 * What constructors make the parts of shard keys of: a {@link Formula} if there is one, and otherwise a {@link Listing}. Another
 * version makes the same key of every argument that this one takes, if its recipe includes this one's.
 */
final class Recipes {
    private Recipes() {}

    /** By record and component, as in {@code shop.Order.buyer}. A component that is kept as it is given has none. */
    static Map<String, Set<String>> of(Classes classes) {
        Set<ClassNode> records = new HashSet<>();
        classes.all().stream().flatMap(Recipes::typesNearKeys).forEach(type -> addWithParts(classes, type, records));
        Map<String, Set<String>> all = new HashMap<>();
        for (ClassNode record : records) {
            Set<String> listing = null;
            for (RecordComponentNode component : record.recordComponents) {
                String name = Bytecode.javaName(record.name) + "." + component.name;
                String formula = Formula.of(classes, record, component.name);
                if (formula == null) {
                    listing = listing == null ? Listing.digestsOf(classes, record) : listing;
                    all.put(name, listing);
                } else if (!formula.equals(Formula.KEPT)) {
                    all.put(name, Set.of(formula));
                }
            }
        }
        return Map.copyOf(all);
    }

    /** The class if it holds a shard key, and the parameters of its methods that take one. */
    private static Stream<Type> typesNearKeys(ClassNode type) {
        boolean holdsKey = type.recordComponents != null
                && type.recordComponents.stream().anyMatch(component -> marksKey(component.visibleAnnotations));
        return Stream.concat(
                holdsKey ? Stream.of(Type.getObjectType(type.name)) : Stream.empty(),
                type.methods.stream()
                        .filter(Recipes::takesKey)
                        .flatMap(method -> Arrays.stream(Type.getArgumentTypes(method.desc))));
    }

    private static boolean takesKey(MethodNode method) {
        return !method.name.equals("<init>")
                && method.visibleParameterAnnotations != null
                && Arrays.stream(method.visibleParameterAnnotations).anyMatch(Recipes::marksKey);
    }

    static boolean marksKey(@Nullable List<AnnotationNode> annotations) {
        return annotations != null
                && annotations.stream().anyMatch(mark -> mark.desc.equals("L" + Bytecode.API + "ShardKey;"));
    }

    private static void addWithParts(Classes classes, Type type, Set<ClassNode> records) {
        ClassNode record = classes.get(type.getInternalName());
        if (record != null && record.recordComponents != null && records.add(record)) {
            record.recordComponents.forEach(part -> addWithParts(classes, Type.getType(part.descriptor), records));
        }
    }
}
