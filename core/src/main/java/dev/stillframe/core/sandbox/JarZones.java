package dev.stillframe.core.sandbox;

import dev.stillframe.core.sandbox.guest.ZoneTable;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the rules for a jar's time zones. They follow from its bytes alone, so every replica and every verifier has the same. */
final class JarZones {
    private JarZones() {}

    /** Null if its rewritten code names no zone. Whatever it has under the file's name then means nothing, as in earlier releases. */
    static @Nullable ZoneTable of(byte[] jar, Classes rewritten, Problems problems) {
        boolean namesZones = rewritten.all().stream()
                .flatMap(type -> type.methods.stream())
                .flatMap(method -> Arrays.stream(method.instructions.toArray()))
                .anyMatch(instruction ->
                        instruction instanceof MethodInsnNode call && call.owner.equals(Bytecode.GUEST + "Zones"));
        if (!namesZones) {
            return null;
        }
        try {
            byte[] file = JarReader.file(jar, ZoneTable.FILE, ZoneTable.MOST_FILE_BYTES);
            return file == null ? ZoneTable.builtIn() : ZoneTable.read(file);
        } catch (IOException e) {
            problems.add(ZoneTable.FILE, "is not a copy of a JDK's lib/" + ZoneTable.FILE + ": " + e.getMessage());
            return null;
        }
    }
}
