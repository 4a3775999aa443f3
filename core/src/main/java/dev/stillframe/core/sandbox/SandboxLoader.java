package dev.stillframe.core.sandbox;

import dev.stillframe.core.sandbox.guest.ZoneTable;
import dev.stillframe.core.sandbox.guest.Zones;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** Sees the JDK, the API, the sandbox's own classes, and one application's rewritten ones. */
final class SandboxLoader extends ClassLoader implements Zones.Source {
    private static final ClassLoader PLATFORM = SandboxLoader.class.getClassLoader();

    private final Map<String, byte[]> rewritten;
    private final Map<String, byte[]> unreached;
    private final @Nullable ZoneTable zones;

    SandboxLoader(Map<String, byte[]> rewritten, Map<String, byte[]> unreached, @Nullable ZoneTable zones) {
        super("application", getPlatformClassLoader());
        this.rewritten = rewritten;
        this.unreached = unreached;
        this.zones = zones;
        // Service code asserts alike with and without -ea.
        clearAssertionStatus();
        setDefaultAssertionStatus(true);
    }

    @Override
    public Optional<ZoneTable> zoneRules() {
        return Optional.ofNullable(zones);
    }

    /** The size of the classes that are still to be loaded. */
    long fileBytes() {
        return rewritten.values().stream().mapToLong(file -> file.length).sum();
    }

    Class<?> define(byte[] file) {
        return defineClass(null, file, 0, file.length);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String path = name.replace('.', '/');

        byte[] file = rewritten.remove(path);
        if (file != null) {
            return define(file);
        }
        byte[] enclosing = unreached.remove(path);
        if (enclosing != null) {
            return define(hollow(enclosing));
        }
        if (path.startsWith(Bytecode.API) || path.startsWith(Bytecode.SANDBOX)) {
            return PLATFORM.loadClass(name);
        }
        throw new ClassNotFoundException(name);
    }

    /** The JVM asks a class that was never checked only which classes it encloses, so that is all that it keeps. */
    private static byte[] hollow(byte[] file) {
        var original = new ClassNode();
        new ClassReader(file).accept(original, ClassReader.SKIP_CODE);
        var shell = new ClassNode();
        shell.visit(original.version, Opcodes.ACC_PUBLIC, original.name, null, Bytecode.OBJECT, null);
        shell.nestHostClass = original.nestHostClass;
        shell.nestMembers = original.nestMembers;
        shell.innerClasses = original.innerClasses;
        var writer = new ClassWriter(0);
        shell.accept(writer);
        return writer.toByteArray();
    }
}
