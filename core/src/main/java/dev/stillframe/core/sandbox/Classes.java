package dev.stillframe.core.sandbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;

/** The classes that can be reached from a jar's application class. The rest can never run, so they are not judged. */
final class Classes {
    private static final String APPLICATION = "L" + Bytecode.API + "Application;";

    private final SortedMap<String, ClassNode> reached = new TreeMap<>();
    private final String root;

    private Classes(String root) {
        this.root = root;
    }

    static @Nullable Classes reach(SortedMap<String, byte[]> files, Problems problems) {
        List<String> roots = new ArrayList<>();
        files.forEach((name, file) -> {
            try {
                if (isApplication(file)) {
                    roots.add(name);
                }
            } catch (RuntimeException | StackOverflowError e) {
                problems.add(name + ".class", "is not a class file for Java 25 or earlier");
            }
        });
        if (roots.size() != 1) {
            List<String> found = roots.stream().map(Bytecode::javaName).toList();
            problems.add("the jar", "needs exactly one class marked @Application, but has " + found);
            return null;
        }
        var classes = new Classes(roots.getFirst());
        classes.follow(files, problems);
        return classes;
    }

    static boolean isApplication(byte[] file) {
        boolean[] marked = {false};
        var visitor = new ClassVisitor(Opcodes.ASM9) {
            @Override
            public @Nullable AnnotationVisitor visitAnnotation(String descriptor, boolean visible) {
                marked[0] |= descriptor.equals(APPLICATION);
                return null;
            }
        };
        new ClassReader(file).accept(visitor, ClassReader.SKIP_CODE);
        return marked[0];
    }

    String root() {
        return root;
    }

    /** In the order of their names, which is the same on every replica. */
    Collection<ClassNode> all() {
        return reached.values();
    }

    @Nullable
    ClassNode get(String name) {
        return reached.get(name);
    }

    /** A type and all that it extends and implements, nearest first. */
    SequencedSet<String> ancestry(String name) {
        var found = new LinkedHashSet<String>();
        var next = new ArrayDeque<>(List.of(name));
        while (!next.isEmpty()) {
            String type = next.removeFirst();
            if (!type.equals(Bytecode.OBJECT) && found.add(type)) {
                next.addAll(parents(type));
            }
        }
        found.add(Bytecode.OBJECT);
        return found;
    }

    /** What the verifier needs where two paths meet. It takes any object for any interface. */
    String commonSuperclass(String first, String second) {
        SequencedSet<String> ofSecond = ancestry(second);
        return ancestry(first).stream()
                .filter(type -> ofSecond.contains(type) && !isInterface(type))
                .findFirst()
                .orElseThrow();
    }

    /** A class of the JDK, the API or the guest package, not initialized. */
    static @Nullable Class<?> outside(String name) {
        if (!isJdks(name) && !name.startsWith(Bytecode.API) && !name.startsWith(Bytecode.GUEST)) {
            return null;
        }
        try {
            return Class.forName(Bytecode.javaName(name), false, Classes.class.getClassLoader());
        } catch (ClassNotFoundException e) {
            return null;
        }
    }

    private static boolean isJdks(String name) {
        return name.startsWith("java/") || name.startsWith("javax/crypto/");
    }

    private boolean isInterface(String name) {
        ClassNode node = reached.get(name);
        if (node != null) {
            return Bytecode.has(node.access, Opcodes.ACC_INTERFACE);
        }
        Class<?> type = outside(name);
        return type != null && type.isInterface();
    }

    private List<String> parents(String name) {
        List<String> parents = new ArrayList<>();
        ClassNode node = reached.get(name);
        Class<?> type = node == null ? outside(name) : null;
        if (node != null) {
            parents.add(node.superName);
            parents.addAll(node.interfaces);
        } else if (type != null) {
            if (type.getSuperclass() != null) {
                parents.add(Type.getInternalName(type.getSuperclass()));
            }
            for (Class<?> implemented : type.getInterfaces()) {
                parents.add(Type.getInternalName(implemented));
            }
        }
        return parents;
    }

    private void follow(Map<String, byte[]> files, Problems problems) {
        var seen = new LinkedHashSet<>(List.of(root));
        var next = new ArrayDeque<>(seen);
        while (!next.isEmpty()) {
            String name = next.removeFirst();
            try {
                var node = new ClassNode();
                new ClassReader(files.get(name)).accept(node, ClassReader.SKIP_FRAMES);
                forEachMention(node, mentioned -> {
                    if (files.containsKey(mentioned) && seen.add(mentioned)) {
                        next.add(mentioned);
                    }
                });
                if (!node.name.equals(name) || node.superName == null) {
                    problems.add(
                            name + ".class", "holds " + Bytecode.javaName(node.name) + ", which belongs elsewhere");
                } else if (isJdks(name) || name.startsWith(Bytecode.GUEST) || name.equals(Bytecode.METER)) {
                    problems.add(Bytecode.javaName(name), "is in a reserved package; move it to one of your own");
                } else {
                    reached.put(name, node);
                }
            } catch (RuntimeException | StackOverflowError e) {
                problems.add(name + ".class", "is damaged");
            }
        }
    }

    /** Nesting alone is no mention: an application may be declared inside a test. */
    private static void forEachMention(ClassNode node, Consumer<String> action) {
        var collector = new Remapper(Opcodes.ASM9) {
            @Override
            public String map(String internalName) {
                action.accept(internalName);
                return internalName;
            }
        };
        node.accept(new ClassRemapper(new ClassNode(), collector) {
            @Override
            public void visitNestHost(String host) {}

            @Override
            public void visitNestMember(String member) {}

            @Override
            public void visitInnerClass(String name, String outerName, String innerName, int access) {}
        });
    }
}
