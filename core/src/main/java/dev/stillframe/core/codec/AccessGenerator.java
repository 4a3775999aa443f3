package dev.stillframe.core.codec;

import java.lang.reflect.RecordComponent;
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
        writeGetter(generated, components, false);
        writeGetter(generated, components, true);
        GeneratorAdapter make = generated.method("Object make(Object[])");
        generated.pushNew(type, make, (index, erased) -> {
            make.loadArg(0);
            make.push(index);
            make.arrayLoad(Type.getType(Object.class));
            make.unbox(erased);
        });
        make.returnValue();
        make.endMethod();
        return generated.instantiate();
    }

    private static void writeGetter(HiddenClass<?> generated, RecordComponent[] components, boolean ofNumbers) {
        GeneratorAdapter code = generated.method(ofNumbers ? "long number(Object, int)" : "Object get(Object, int)");
        Label none = new Label();
        Label[] cases = Stream.of(components)
                .map(RecordComponent::getType)
                .map(type -> !ofNumbers || type == int.class || type == long.class ? new Label() : none)
                .toArray(Label[]::new);
        if (cases.length > 0) {
            code.loadArg(1);
            code.visitTableSwitchInsn(0, cases.length - 1, none, cases);
        }
        for (int i = 0; i < cases.length; i++) {
            if (!cases[i].equals(none)) {
                code.mark(cases[i]);
                Type type = generated.pushField(components[i], code);
                if (ofNumbers) {
                    code.cast(type, Type.LONG_TYPE);
                } else {
                    code.valueOf(type);
                }
                code.returnValue();
            }
        }
        code.mark(none);
        code.throwException(Type.getType(IndexOutOfBoundsException.class), "no such component");
        code.endMethod();
    }
}
