package dev.stillframe.simulator.run;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.simulator.library.Edition;
import dev.stillframe.simulator.library.Library;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ConstantInstruction;

/** The jars of {@link Library}. */
public final class Editions {
    private static final byte[] FIRST = ApplicationJar.of(Library.class);

    private Editions() {}

    public static byte[] jarOf(Edition edition) {
        ClassTransform renumbering = ClassTransform.transformingMethodBodies((code, element) -> {
            if (element instanceof ConstantInstruction) {
                code.loadConstant(edition.ordinal());
            } else {
                code.with(element);
            }
        });
        return ProbeJars.changed(
                FIRST,
                Edition.Own.class.getName().replace('.', '/') + ".class",
                file -> ClassFile.of().transformClass(ClassFile.of().parse(file), renumbering));
    }
}
