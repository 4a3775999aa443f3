package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Encoder;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Generates a record's {@link RecordShape}. */
final class ShapeGenerator {
    private static final Type PART = Type.getType(Part.class);
    private static final Type JSON = Type.getType(JsonOutput.class);
    private static final String VALUE_AND_JSON = "(Object, " + JSON.getClassName() + ")";

    private final HiddenClass<RecordShape> generated;
    private final RecordComponent[] components;
    private final List<Component> fields;

    private ShapeGenerator(Class<?> type, List<Component> fields) {
        this.generated = new HiddenClass<>(RecordShape.class, type);
        this.components = type.getRecordComponents();
        this.fields = fields;
    }

    /** {@code fixedWeight} covers the record's length, its tags and its primitive fields. */
    static RecordShape generate(RecordCodec record, long fixedWeight) {
        var generator = new ShapeGenerator(record.type, record.fields());
        ReaderGenerator.generate(generator.generated, record);
        generator.writeWeigh(fixedWeight);
        generator.writeEncode(record.byTag());
        generator.writePrint();
        PrinterGenerator.generate(generator.generated, record);
        return generator.generated.instantiate();
    }

    private void writeWeigh(long fixedWeight) {
        GeneratorAdapter code = generated.method("long quickWeight(Object)");
        returnIfNull(code, () -> code.push((long) Walk.LENGTH_BYTES));
        code.push(fixedWeight);
        for (Component field : fields) {
            if (field.codec().isPrimitive()) {
                continue;
            }
            if (field.codec().maxWeight < Codec.SATURATED) {
                code.push(field.codec().maxWeight);
            } else {
                pushPartAndValue(field, code);
                code.invokeVirtual(PART, Method.getMethod("long quickWeight(Object)"));
            }
            code.math(GeneratorAdapter.ADD, Type.LONG_TYPE);
        }
        code.returnValue();
        code.endMethod();
    }

    private void writeEncode(List<Component> byTag) {
        String encoder = Encoder.class.getName();
        GeneratorAdapter code = generated.method("void writeFields(Object, " + encoder + ")");
        for (Component field : byTag) {
            Class<?> declared = components[field.index()].getType();
            if (declared == int.class || declared == long.class) {
                code.push(field.tag());
                code.cast(generated.pushField(components[field.index()], code), Type.LONG_TYPE);
                code.loadArg(1);
                code.invokeStatic(
                        Type.getType(Fields.class), Method.getMethod("void writeNumber(int, long, " + encoder + ")"));
            } else {
                generated.pushConstant(field, Component.class, code);
                code.valueOf(generated.pushField(components[field.index()], code));
                code.loadArg(1);
                code.invokeVirtual(
                        Type.getType(Component.class), Method.getMethod("void encode(Object, " + encoder + ")"));
            }
        }
        code.returnValue();
        code.endMethod();
    }

    private void writePrint() {
        GeneratorAdapter code = generated.method("void print" + VALUE_AND_JSON);
        returnIfNull(code, () -> {
            code.loadArg(1);
            code.invokeVirtual(JSON, Method.getMethod("void nothing()"));
        });
        writeByte('{', code);
        code.loadThis();
        code.loadArgs();
        code.invokeVirtual(Type.getType(RecordShape.class), Method.getMethod("void printFields" + VALUE_AND_JSON));
        writeByte('}', code);
        code.returnValue();
        code.endMethod();
    }

    private static void writeByte(char mark, GeneratorAdapter code) {
        code.loadArg(1);
        code.push(mark);
        code.invokeVirtual(JSON, Method.getMethod("void write(int)"));
    }

    private static void returnIfNull(GeneratorAdapter code, Runnable last) {
        Label present = new Label();
        code.loadArg(0);
        code.ifNonNull(present);
        last.run();
        code.returnValue();
        code.mark(present);
    }

    private void pushPartAndValue(Component field, GeneratorAdapter code) {
        generated.pushConstant(field.codec().asPart(), Part.class, code);
        code.valueOf(generated.pushField(components[field.index()], code));
    }
}
