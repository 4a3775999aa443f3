package dev.stillframe.core.sandbox;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Takes an application's classes through the check and each rewrite, in order. */
final class Rewriter {
    private final Classes classes;
    private final Problems problems;
    private final MethodReferences references;
    private final Members members;
    private final LambdaSites lambdaSites = new LambdaSites();

    Rewriter(Classes classes, Problems problems) {
        this.classes = classes;
        this.problems = problems;
        this.references = new MethodReferences(problems);
        this.members = new Members(classes);
    }

    /** The class files to load, by internal name. They mean nothing if there were problems. */
    Map<String, byte[]> rewrite() {
        Map<String, byte[]> files = new HashMap<>();
        forEachClass(new Checker(classes, members, problems)::check);
        forEachClass(references::rewrite);
        if (problems.any()) {
            return files;
        }
        forEachClass(type -> type.methods.forEach(method -> JdkCalls.rewrite(method, members)));
        var halting = new Halting(classes);
        forEachClass(type -> {
            boolean functional = classes.ancestry(type.name).stream().anyMatch(Rewriter::isCalledInLoops);
            for (MethodNode method : type.methods) {
                if (!Records.isGenerated(type, method)) {
                    boolean calledByJdk =
                            MethodReferences.isLambda(method) || (functional && !method.name.startsWith("<"));
                    Metering.instrument(method, calledByJdk, classes, halting);
                    JdkCalls.rewriteShortcutsOfEquals(method);
                    Repricing.apply(method);
                    SortCalls.apply(method);
                    ParseCalls.apply(method);
                    lambdaSites.mark(method);
                }
            }
            Records.rewrite(type);
            files.put(type.name, write(type));
        });
        return files;
    }

    private static boolean isCalledInLoops(String type) {
        return type.startsWith("java/util/function/")
                || type.equals("java/util/Iterator")
                || type.equals("java/util/Comparator");
    }

    LambdaSites lambdaSites() {
        return lambdaSites;
    }

    List<Link> links() {
        return references.links();
    }

    /** ASM trusts its input, so bytecode that no compiler would write surfaces as any kind of exception. */
    private void forEachClass(Consumer<ClassNode> step) {
        for (ClassNode type : classes.all()) {
            String name = Bytecode.javaName(type.name);
            try {
                step.accept(type);
            } catch (MethodTooLargeException e) {
                problems.add(name + "." + e.getMethodName(), "is too long to be metered; split it");
            } catch (RuntimeException | AssertionError e) {
                problems.add(name, "has malformed bytecode: " + e);
            }
        }
    }

    private byte[] write(ClassNode type) {
        var writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
            @Override
            protected String getCommonSuperClass(String first, String second) {
                return classes.commonSuperclass(first, second);
            }
        };
        type.accept(writer);
        return writer.toByteArray();
    }
}
