package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Generates a record's {@link KeyShape}. Whole numbers pass unboxed, and need no check. */
final class KeyGenerator {
    private static final Type NUMBER_KEY = Type.getType(NumberKey.class);
    private static final String ENCODER = Encoder.class.getName();
    private static final String DECODER = Decoder.class.getName();

    private final HiddenClass<KeyShape> generated;
    private final RecordComponent[] components;
    private final List<KeyCodec> codecs;

    private KeyGenerator(Class<?> record, List<KeyCodec> codecs) {
        this.generated = new HiddenClass<>(KeyShape.class, record);
        this.components = record.getRecordComponents();
        this.codecs = codecs;
    }

    static KeyShape generate(Class<?> record, List<KeyCodec> codecs) {
        var generator = new KeyGenerator(record, codecs);
        generator.writeEncode();
        generator.writeWord();
        generator.writeRead(record);
        return generator.generated.instantiate();
    }

    private void writeEncode() {
        GeneratorAdapter code = generated.method("void encode(Object, " + ENCODER + ")");
        for (int i = 0; i < components.length; i++) {
            if (isWholeNumber(i)) {
                code.cast(generated.pushField(components[i], code), Type.LONG_TYPE);
                code.loadArg(1);
                code.invokeStatic(NUMBER_KEY, Method.getMethod("void writeOrdered(long, " + ENCODER + ")"));
            } else {
                generated.pushConstant(codecs.get(i), KeyCodec.class, code);
                code.push(components[i].getName());
                code.valueOf(generated.pushField(components[i], code));
                code.loadArg(1);
                code.invokeStatic(
                        Type.getType(KeyShape.class),
                        Method.getMethod("void writeComponent(" + KeyCodec.class.getName() + ", String, Object, "
                                + ENCODER + ")"));
            }
        }
        code.returnValue();
        code.endMethod();
    }

    private void writeWord() {
        GeneratorAdapter code = generated.method("long word(Object)");
        code.push(KeyWord.EMPTY);
        for (int i = 0; i < components.length; i++) {
            if (isWholeNumber(i)) {
                code.cast(generated.pushField(components[i], code), Type.LONG_TYPE);
                code.invokeStatic(NUMBER_KEY, Method.getMethod("long wordOf(long)"));
            } else {
                generated.pushConstant(codecs.get(i), KeyCodec.class, code);
                code.valueOf(generated.pushField(components[i], code));
                code.invokeVirtual(Type.getType(KeyCodec.class), Method.getMethod("long word(Object)"));
            }
            code.invokeStatic(Type.getType(KeyWord.class), Method.getMethod("long concat(long, long)"));
        }
        code.returnValue();
        code.endMethod();
    }

    private void writeRead(Class<?> record) {
        GeneratorAdapter code = generated.method("Object read(" + DECODER + ")");
        generated.pushNew(record, code, (index, erased) -> {
            if (isWholeNumber(index)) {
                generated.pushConstant(codecs.get(index).value, IntegerCodec.class, code);
                code.loadArg(0);
                code.invokeStatic(NUMBER_KEY, Method.getMethod("long readOrdered(" + DECODER + ")"));
                code.invokeVirtual(Type.getType(IntegerCodec.class), Method.getMethod("long fitting(long)"));
                code.cast(Type.LONG_TYPE, erased);
            } else {
                generated.pushConstant(codecs.get(index), KeyCodec.class, code);
                code.loadArg(0);
                code.invokeVirtual(Type.getType(KeyCodec.class), Method.getMethod("Object read(" + DECODER + ")"));
                code.unbox(erased);
            }
        });
        code.returnValue();
        code.endMethod();
    }

    private boolean isWholeNumber(int index) {
        return components[index].getType() == int.class || components[index].getType() == long.class;
    }
}
