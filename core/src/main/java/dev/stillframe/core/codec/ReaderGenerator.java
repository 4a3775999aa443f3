package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import java.lang.reflect.RecordComponent;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Generates {@link RecordShape#readFields}: each field goes into a local, unboxed, and from there to the constructor. */
final class ReaderGenerator {
    private static final Type FIELDS = Type.getType(Fields.class);
    private static final Type OBJECT = Type.getType(Object.class);
    private static final String DECODER = Decoder.class.getName();
    private static final String READ_FIELDS = "Object readFields(" + DECODER + ", int, int)";
    private static final Type CODEC = Type.getType(Codec.class);

    private final HiddenClass<RecordShape> generated;
    private final RecordCodec record;
    private final RecordComponent[] components;
    private final GeneratorAdapter code;
    private final int[] locals;

    private ReaderGenerator(HiddenClass<RecordShape> generated, RecordCodec record) {
        this.generated = generated;
        this.record = record;
        this.components = record.type.getRecordComponents();
        this.code = generated.method(READ_FIELDS);
        this.locals = new int[components.length];
    }

    static void generate(HiddenClass<RecordShape> generated, RecordCodec record) {
        new ReaderGenerator(generated, record).write();
        writeDecode(generated, record);
    }

    /** {@link Codec#decode}, in the shape's own class, so that a record within a record is inlined. */
    private static void writeDecode(HiddenClass<RecordShape> generated, RecordCodec record) {
        GeneratorAdapter code = generated.method("Object decode(" + DECODER + ", int)");
        Label present = new Label();
        int end = code.newLocal(Type.INT_TYPE);
        code.loadArg(0);
        code.invokeStatic(CODEC, Method.getMethod("int decodeLength(" + DECODER + ")"));
        code.dup();
        code.ifZCmp(GeneratorAdapter.GE, present);
        code.push((String) null);
        code.returnValue();

        code.mark(present);
        code.loadArg(0);
        code.invokeVirtual(Type.getType(Decoder.class), Method.getMethod("int position()"));
        code.math(GeneratorAdapter.ADD, Type.INT_TYPE);
        code.storeLocal(end);
        code.push((long) record.shallowBytes);
        code.invokeStatic(Type.getType(HeapAccount.class), Method.getMethod("void add(long)"));

        code.loadThis();
        code.loadArg(0);
        code.loadLocal(end);
        code.loadArg(1);
        code.invokeStatic(Type.getType(Walk.class), Method.getMethod("int inside(int)"));
        code.invokeVirtual(Type.getType(RecordShape.class), Method.getMethod(READ_FIELDS));

        generated.pushConstant(record, Codec.class, code);
        code.loadArg(0);
        code.loadLocal(end);
        code.invokeVirtual(CODEC, Method.getMethod("void requireEnd(" + DECODER + ", int)"));
        code.returnValue();
        code.endMethod();
    }

    private void write() {
        int previous = -1;
        for (Component field : record.byTag()) {
            readField(field, previous);
            previous = field.tag();
        }
        seek(previous, Fields.PAST_THE_LAST);
        code.pop();
        generated.pushNew(record.type, code, (index, _) -> code.loadLocal(locals[index]));
        if (record.plainDepth() >= Codec.NOT_PLAIN) {
            int made = code.newLocal(OBJECT);
            code.storeLocal(made);
            record.fields().stream()
                    .filter(field -> !field.codec().isPrimitive())
                    .forEach(field -> checkKept(field, made));
            code.loadLocal(made);
        }
        code.returnValue();
        code.endMethod();
    }

    private void readField(Component field, int previous) {
        Class<?> declared = components[field.index()].getType();
        Type type = declared.isPrimitive() ? Type.getType(declared) : OBJECT;
        if (declared == int.class || declared == long.class) {
            readNumber(field, previous);
            code.cast(Type.LONG_TYPE, type);
        } else {
            readValue(field, previous, type);
        }
        locals[field.index()] = code.newLocal(type);
        code.storeLocal(locals[field.index()]);
    }

    private void readNumber(Component field, int previous) {
        pushSought(previous, field.tag());
        code.push(((IntegerCodec) field.codec()).width);
        generated.pushConstant(field.codec(), IntegerCodec.class, code);
        code.invokeStatic(
                FIELDS,
                Method.getMethod(
                        "long number(" + DECODER + ", int, int, int, int, " + IntegerCodec.class.getName() + ")"));
    }

    private void readValue(Component field, int previous, Type type) {
        Label absent = new Label();
        Label done = new Label();
        seek(previous, field.tag());
        code.ifZCmp(GeneratorAdapter.EQ, absent);
        generated.pushConstant(field.codec().asPart(), Part.class, code);
        code.loadArg(0);
        code.loadArg(2);
        code.invokeVirtual(Type.getType(Part.class), Method.getMethod("Object decode(" + DECODER + ", int)"));
        code.unbox(type);
        code.goTo(done);
        code.mark(absent);
        generated.pushConstant(field.absent(), Object.class, code);
        code.unbox(type);
        code.mark(done);
    }

    private void seek(int previous, int tag) {
        pushSought(previous, tag);
        code.invokeStatic(FIELDS, Method.getMethod("boolean seek(" + DECODER + ", int, int, int)"));
    }

    private void pushSought(int previous, int tag) {
        code.loadArg(0);
        code.loadArg(1);
        code.push(previous);
        code.push(tag);
    }

    private void checkKept(Component field, int made) {
        Label kept = new Label();
        generated.pushField(components[field.index()], code, () -> code.loadLocal(made));
        code.loadLocal(locals[field.index()]);
        code.ifCmp(OBJECT, GeneratorAdapter.EQ, kept);
        generated.pushConstant(record, RecordCodec.class, code);
        code.loadLocal(made);
        code.push(field.index());
        code.loadArg(2);
        code.invokeVirtual(Type.getType(RecordCodec.class), Method.getMethod("void checkReplaced(Object, int, int)"));
        code.mark(kept);
    }
}
