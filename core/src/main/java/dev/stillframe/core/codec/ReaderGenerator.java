package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Generates {@link RecordShape#readFields}: each field goes into a local, unboxed, and from there to the constructor. */
final class ReaderGenerator {
    private static final Type FIELDS = Type.getType(Fields.class);
    private static final Type OBJECT = Type.getType(Object.class);
    private static final String DECODER = Decoder.class.getName();

    private final HiddenClass<RecordShape> generated;
    private final RecordCodec record;
    private final RecordComponent[] components;
    private final GeneratorAdapter code;
    private final int[] locals;

    private ReaderGenerator(HiddenClass<RecordShape> generated, RecordCodec record) {
        this.generated = generated;
        this.record = record;
        this.components = record.type.getRecordComponents();
        this.code = generated.method("Object readFields(" + DECODER + ", int, int)");
        this.locals = new int[components.length];
    }

    static void generate(HiddenClass<RecordShape> generated, RecordCodec record) {
        new ReaderGenerator(generated, record).write();
    }

    private void write() {
        int previous = -1;
        for (Component field : record.byTag()) {
            readField(field, previous);
            previous = field.tag();
        }
        seek(previous, Fields.PAST_THE_LAST);
        code.pop();
        List<Class<?>> types = Arrays.stream(components)
                .<Class<?>>map(RecordComponent::getType)
                .toList();
        generated.pushNew(types, code, (index, _) -> code.loadLocal(locals[index]));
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
        Label absent = new Label();
        Label done = new Label();
        seek(previous, field.tag());
        code.ifZCmp(GeneratorAdapter.EQ, absent);
        if (declared == int.class || declared == long.class) {
            code.loadArg(0);
            generated.pushConstant(field.codec(), IntegerCodec.class, code);
            code.invokeStatic(
                    FIELDS, Method.getMethod("long readNumber(" + DECODER + ", " + IntegerCodec.class.getName() + ")"));
            code.cast(Type.LONG_TYPE, type);
        } else {
            generated.pushConstant(field.codec(), Codec.class, code);
            code.loadArg(0);
            code.loadArg(2);
            code.invokeVirtual(Type.getType(Codec.class), Method.getMethod("Object decode(" + DECODER + ", int)"));
            code.unbox(type);
        }
        code.goTo(done);
        code.mark(absent);
        if (field.absent() == null) {
            code.push((String) null);
        } else {
            generated.pushConstant(field.absent(), Object.class, code);
            code.unbox(type);
        }
        code.mark(done);
        locals[field.index()] = code.newLocal(type);
        code.storeLocal(locals[field.index()]);
    }

    private void seek(int previous, int tag) {
        code.loadArg(0);
        code.loadArg(1);
        code.push(previous);
        code.push(tag);
        code.invokeStatic(FIELDS, Method.getMethod("boolean seek(" + DECODER + ", int, int, int)"));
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
