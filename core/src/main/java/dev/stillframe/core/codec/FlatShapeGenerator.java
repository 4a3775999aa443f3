package dev.stillframe.core.codec;

import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.commons.GeneratorAdapter.ADD;
import static org.objectweb.asm.commons.GeneratorAdapter.SUB;

import dev.stillframe.core.codec.FlatReader.Body;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Generates one method that reads a record and the records in it. Its first half finds every field, and has no effects. If anything
 * there is unusual, such as a field of another version, the general codec reads the record instead. Its second half builds the values, in
 * the order in which that would.
 */
final class FlatShapeGenerator {
    /** In one method. The JIT would not inline the steps of many more. */
    private static final int MOST_FIELDS = 32;

    private static final int BYTES = 0;
    private static final int START = 1;
    private static final int LENGTH = 2;
    private static final int DEPTH = 3;
    private static final Type OBJECT = Type.getType(Object.class);
    private static final Type SHAPE = Type.getType(FlatShape.class);
    private static final Method READ = Method.getMethod("Object read(byte[], int, int, int)");

    private final HiddenClass<FlatShape> generated;
    private final FlatBodies bodies;
    private final GeneratorAdapter code;
    private final Label unusual = new Label();
    private final int at;
    private final int heap;
    // The first eight bytes of a field, and the length that they give, plus one.
    private final int word;
    private final int head;

    private int fields;
    private int deepest;

    private FlatShapeGenerator(RecordCodec record, FlatBodies bodies) {
        this.generated = new HiddenClass<>(FlatShape.class, record.type);
        this.bodies = bodies;
        this.code = generated.method(READ);
        this.at = code.newLocal(INT_TYPE);
        this.heap = code.newLocal(INT_TYPE);
        this.word = code.newLocal(Type.LONG_TYPE);
        this.head = code.newLocal(INT_TYPE);
    }

    /** What a constructor does with a collection or an array must be checked, which is left to the general codec. */
    static boolean suits(RecordCodec record) {
        return record.fields().size() <= MOST_FIELDS && (record.isPlain() || !record.hasOwnConstructor);
    }

    static FlatShape generate(RecordCodec record, FlatBodies bodies) {
        var generator = new FlatShapeGenerator(record, bodies);
        generator.write(record);
        return generator.generated.instantiate();
    }

    private void write(RecordCodec record) {
        code.push(0);
        code.storeLocal(heap);
        code.loadArg(START);
        code.storeLocal(at);
        code.loadArg(START);
        code.loadArg(LENGTH);
        code.math(ADD, INT_TYPE);
        Runnable build = findFields(record, store(INT_TYPE), 1);
        code.loadArg(DEPTH);
        code.push(Walk.MAX_DEPTH - deepest);
        code.ifICmp(GeneratorAdapter.GT, unusual);

        code.loadLocal(heap);
        code.cast(INT_TYPE, Type.LONG_TYPE);
        code.invokeStatic(Type.getType(HeapAccount.class), Method.getMethod("void add(long)"));
        build.run();
        code.returnValue();

        code.mark(unusual);
        generated.pushConstant(FlatBodies.generalOf(record), Body.class, code);
        code.loadArgs();
        code.invokeInterface(Type.getType(Body.class), READ);
        code.returnValue();
        code.endMethod();
    }

    /** Writes the first half for a body that ends at a local. Returns what writes the second half, which pushes the record. */
    private Runnable findFields(RecordCodec record, int end, int level) {
        RecordComponent[] components = record.type.getRecordComponents();
        int[] locals = new int[components.length];
        List<Runnable> builds = new ArrayList<>();
        fields += components.length;
        deepest = Math.max(deepest, level);
        code.iinc(heap, record.shallowBytes);
        for (Component field : record.byTag()) {
            Class<?> declared = components[field.index()].getType();
            if (declared == int.class || declared == long.class || declared == boolean.class) {
                locals[field.index()] = readPrimitive(field, declared, end);
            } else {
                Runnable build = field.codec() instanceof RecordCodec inner && isInlined(inner)
                        ? findRecord(field, inner, end, level)
                        : findOther(field, end, level);
                builds.add(() -> {
                    Type type = declared.isPrimitive() ? Type.getType(declared) : OBJECT;
                    build.run();
                    code.unbox(type);
                    locals[field.index()] = store(type);
                });
            }
        }
        code.loadLocal(at);
        code.loadLocal(end);
        code.ifICmp(GeneratorAdapter.NE, unusual);
        return () -> {
            builds.forEach(Runnable::run);
            generated.pushNew(record.type, code, (index, _) -> code.loadLocal(locals[index]));
        };
    }

    /** Only records that cannot hold their own kind have a span. */
    private boolean isInlined(RecordCodec inner) {
        return inner.span < Codec.NOT_PLAIN
                && suits(inner)
                && fields + inner.fields().size() <= MOST_FIELDS;
    }

    /**
     * Returns the local that has it. A number that is too long is taken for absent, as is a zero, which no codec writes. The record then
     * does not end where it should.
     */
    private int readPrimitive(Component field, Class<?> declared, int end) {
        Label absent = new Label();
        Type type = declared == long.class ? Type.LONG_TYPE : INT_TYPE;
        code.push(0);
        code.cast(INT_TYPE, type);
        int value = store(type);
        readHead(field, end, absent);
        ifOutside(
                head,
                2,
                1 + (declared == boolean.class ? 1 : declared == int.class ? Integer.BYTES : Long.BYTES),
                absent);
        if (declared == long.class) {
            code.loadArg(BYTES);
            code.loadLocal(at);
            code.push(Component.TAG_BYTES + 1);
            code.math(ADD, INT_TYPE);
            code.loadLocal(head);
            code.invokeStatic(SHAPE, Method.getMethod("long numberAt(byte[], int, int)"));
        } else {
            code.loadLocal(word);
            code.loadLocal(head);
            code.invokeStatic(SHAPE, Method.getMethod("int numberIn(long, int)"));
        }
        code.storeLocal(value);
        code.iinc(at, Component.TAG_BYTES);
        add(at, head);
        if (declared == boolean.class) {
            ifOutside(value, 1, 1, unusual);
        }
        code.mark(absent);
        return value;
    }

    private Runnable findRecord(Component field, RecordCodec inner, int end, int level) {
        int innerEnd = code.newLocal(INT_TYPE);
        enterBody(field, end, innerEnd, unusual);
        add(innerEnd, at);
        return findFields(inner, innerEnd, level + 1);
    }

    private Runnable findOther(Component field, int end, int level) {
        Label absent = new Label();
        boolean isText = field.codec() instanceof StringCodec;
        code.push(-1);
        int length = store(INT_TYPE);
        code.push(0);
        int start = store(INT_TYPE);
        enterBody(field, end, length, absent);
        code.loadLocal(at);
        code.storeLocal(start);
        add(at, length);
        if (isText) {
            code.iinc(heap, field.codec().shallowBytes);
            add(heap, length);
        }
        code.mark(absent);
        return () -> {
            Label present = new Label();
            Label done = new Label();
            code.loadLocal(length);
            code.ifZCmp(GeneratorAdapter.GE, present);
            generated.pushConstant(field.absent(), Object.class, code);
            code.goTo(done);
            code.mark(present);
            if (!isText) {
                generated.pushConstant(bodies.of(field.codec()), Body.class, code);
            }
            code.loadArg(BYTES);
            code.loadLocal(start);
            code.loadLocal(length);
            if (isText) {
                code.invokeStatic(Type.getType(FlatBodies.class), Method.getMethod("String text(byte[], int, int)"));
            } else {
                code.loadArg(DEPTH);
                code.push(level);
                code.math(ADD, INT_TYPE);
                code.invokeInterface(Type.getType(Body.class), READ);
            }
            code.mark(done);
        };
    }

    /** Moves to the body of a field, which is not null and ends in time, and leaves its length in a local. */
    private void enterBody(Component field, int end, int length, Label absent) {
        Label known = new Label();
        readHead(field, end, absent);
        ifOutside(head, 1, 0xFF, absent);
        code.iinc(at, Component.TAG_BYTES + 1);
        code.loadLocal(head);
        code.push(0x80);
        code.ifICmp(GeneratorAdapter.LT, known);
        code.loadLocal(word);
        code.invokeStatic(SHAPE, Method.getMethod("int longHeadIn(long)"));
        code.storeLocal(head);
        code.iinc(at, 1);
        code.loadLocal(head);
        code.ifZCmp(GeneratorAdapter.LE, unusual);
        code.mark(known);
        code.loadLocal(head);
        code.push(1);
        code.math(SUB, INT_TYPE);
        code.storeLocal(length);
        code.loadLocal(at);
        code.loadLocal(length);
        code.math(ADD, INT_TYPE);
        code.loadLocal(end);
        code.ifICmp(GeneratorAdapter.GT, unusual);
    }

    private void readHead(Component field, int end, Label absent) {
        code.loadLocal(at);
        code.loadLocal(end);
        code.ifICmp(GeneratorAdapter.GE, absent);
        code.loadArg(BYTES);
        code.loadLocal(at);
        code.invokeStatic(Type.getType(FlatReader.class), Method.getMethod("long wordAt(byte[], int)"));
        code.storeLocal(word);
        code.loadLocal(word);
        code.push(field.tag());
        code.invokeStatic(SHAPE, Method.getMethod("int headIn(long, int)"));
        code.storeLocal(head);
    }

    /** Jumps unless a local lies in a range, with one comparison. */
    private void ifOutside(int local, int least, int most, Label target) {
        code.loadLocal(local);
        code.push(Integer.MIN_VALUE - least);
        code.math(ADD, INT_TYPE);
        code.push(Integer.MIN_VALUE + most - least);
        code.ifICmp(GeneratorAdapter.GT, target);
    }

    private void add(int local, int other) {
        code.loadLocal(local);
        code.loadLocal(other);
        code.math(ADD, INT_TYPE);
        code.storeLocal(local);
    }

    private int store(Type type) {
        int local = code.newLocal(type);
        code.storeLocal(local);
        return local;
    }
}
