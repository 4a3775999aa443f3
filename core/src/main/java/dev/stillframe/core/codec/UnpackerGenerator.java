package dev.stillframe.core.codec;

import dev.stillframe.core.codec.FlatReader.Body;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Generates the one method that reads a type's {@link Packing}. */
final class UnpackerGenerator {
    /** In one method. The JIT would not inline the steps of many more. */
    private static final int MOST_PARTS = 48;

    private static final Type UNPACKER = Type.getType(Unpacker.class);

    private final HiddenClass<FlatShape> generated;
    private final GeneratorAdapter code;
    private final int unpacker;

    private UnpackerGenerator(Codec codec) {
        this.generated = new HiddenClass<>(FlatShape.class, codec.type);
        this.code = generated.method("Object read(byte[], int, int, int)");
        this.unpacker = code.newLocal(UNPACKER);
    }

    /** Null unless the type is a nest of records, of whole numbers, flags, texts and lists of ints, or is one such list. */
    static @Nullable Body bodyOf(Codec codec) {
        if (!(codec instanceof RecordCodec || codec instanceof ListCodec) || partsOf(codec) > MOST_PARTS) {
            return null;
        }
        var generator = new UnpackerGenerator(codec);
        generator.write(codec);
        return generator.generated.instantiate();
    }

    /** More than {@link #MOST_PARTS} if it cannot be packed. */
    private static int partsOf(Codec codec) {
        if (codec instanceof RecordCodec record && record.span < Codec.NOT_PLAIN && FlatShapeGenerator.suits(record)) {
            return 1
                    + record.parts().stream()
                            .mapToInt(UnpackerGenerator::partsOf)
                            .sum();
        }
        boolean simple = codec instanceof StringCodec
                || (codec instanceof ListCodec list && list.item.type == Integer.class)
                || (codec.isPrimitive()
                        && (codec.type == Integer.class || codec.type == Long.class || codec.type == Boolean.class));
        return simple ? 1 : MOST_PARTS + 1;
    }

    private void write(Codec codec) {
        code.loadArgs(0, 2);
        code.invokeStatic(UNPACKER, Method.getMethod(UNPACKER.getClassName() + " open(byte[], int)"));
        code.storeLocal(unpacker);
        push(codec);
        code.returnValue();
        code.endMethod();
    }

    private void push(Codec codec) {
        if (codec instanceof RecordCodec record) {
            generated.pushNew(
                    record.type, code, (index, _) -> push(record.parts().get(index)));
            return;
        }
        code.loadLocal(unpacker);
        if (codec instanceof ListCodec) {
            generated.pushConstant(codec, ListCodec.class, code);
            code.invokeVirtual(UNPACKER, Method.getMethod("Object nextIntegers(" + ListCodec.class.getName() + ")"));
        } else if (codec instanceof StringCodec) {
            code.invokeVirtual(UNPACKER, Method.getMethod("Object nextText()"));
        } else {
            code.invokeVirtual(
                    UNPACKER, Method.getMethod(codec.type == Long.class ? "long nextLong()" : "int nextInt()"));
        }
    }
}
