package dev.stillframe.core.codec;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.stream.Stream;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/** Generates a record's {@link RecordAccess}. */
final class AccessGenerator {
    private AccessGenerator() {}

    static RecordAccess generate(Class<?> type) {
        var generated = new HiddenClass<>(RecordAccess.class, type);
        RecordComponent[] components = type.getRecordComponents();
        writeGet(generated, components);
        GeneratorAdapter make = generated.method("Object make(Object[])");
        generated.pushNew(
                Arrays.stream(components)
                        .<Class<?>>map(RecordComponent::getType)
                        .toList(),
                make,
                (index, erased) -> {
                    make.loadArg(0);
                    make.push(index);
                    make.arrayLoad(Type.getType(Object.class));
                    make.unbox(erased);
                });
        make.returnValue();
        make.endMethod();
        return generated.instantiate();
    }

    private static void writeGet(HiddenClass<?> generated, RecordComponent[] components) {
        GeneratorAdapter code = generated.method("Object get(Object, int)");
        Label[] cases = Stream.generate(Label::new).limit(components.length).toArray(Label[]::new);
        Label none = new Label();
        if (cases.length > 0) {
            code.loadArg(1);
            code.visitTableSwitchInsn(0, cases.length - 1, none, cases);
        }
        for (int i = 0; i < cases.length; i++) {
            code.mark(cases[i]);
            code.valueOf(generated.pushField(components[i], code));
            code.returnValue();
        }
        code.mark(none);
        code.throwException(Type.getType(IndexOutOfBoundsException.class), "no such component");
        code.endMethod();
    }
}
