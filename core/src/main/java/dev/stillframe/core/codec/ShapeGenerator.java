package dev.stillframe.core.codec;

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
        generator.writePrint();
        generator.writePrintFields();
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

    private void writePrintFields() {
        GeneratorAdapter code = generated.method("void printFields" + VALUE_AND_JSON);
        for (Component field : fields) {
            writeLiteral(Names.quoted(field.index() == 0 ? "" : ",", field.name(), ":"), code);
            Class<?> declared = components[field.index()].getType();
            if (declared == int.class || declared == long.class || declared == boolean.class) {
                code.loadArg(1);
                generated.pushField(components[field.index()], code);
                code.invokeVirtual(
                        JSON,
                        Method.getMethod((declared == boolean.class ? "void bool(" : "void number(")
                                + declared.getName() + ")"));
            } else {
                pushPartAndValue(field, code);
                code.loadArg(1);
                code.invokeVirtual(PART, Method.getMethod("void print" + VALUE_AND_JSON));
            }
        }

        code.returnValue();
        code.endMethod();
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

    private static void writeLiteral(byte[] json, GeneratorAdapter code) {
        for (int start = 0; start < json.length; start += JsonOutput.LITERAL_BYTES) {
            code.loadArg(1);
            code.push(JsonOutput.wordOf(json, start));
            code.push(JsonOutput.wordOf(json, start + Long.BYTES));
            code.push(Math.min(JsonOutput.LITERAL_BYTES, json.length - start));
            code.invokeVirtual(JSON, Method.getMethod("void literal(long, long, int)"));
        }
    }
}
