package dev.stillframe.core.codec;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.RecordComponent;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Generates {@link RecordShape#printFields} for a record and the records in it. The position stays in a register, and all the
 * punctuation between two values is stored as a few constant words, into the {@linkplain JsonOutput#SLACK_BYTES slack} of the buffer.
 */
final class PrinterGenerator {
    /** In one method. The JIT would not inline the steps of many more. */
    private static final int MOST_FIELDS = 16;

    private static final Type JSON = Type.getType(JsonOutput.class);
    private static final Type OBJECT = Type.getType(Object.class);
    private static final String OUT = JSON.getClassName();
    private static final byte[] NULL = {'n', 'u', 'l', 'l'};

    private final HiddenClass<RecordShape> generated;
    private final GeneratorAdapter code;
    private final int buffer;
    private final int at;

    /** The text that comes before the next value. */
    private final ByteArrayOutputStream pending = new ByteArrayOutputStream();

    private int fields;

    /** The most of the slack that the code so far can have used. */
    private int usedBytes;

    private PrinterGenerator(HiddenClass<RecordShape> generated) {
        this.generated = generated;
        this.code = generated.method("void printFields(Object, " + OUT + ")");
        this.buffer = code.newLocal(Type.getType(byte[].class));
        this.at = code.newLocal(Type.INT_TYPE);
    }

    static void generate(HiddenClass<RecordShape> generated, RecordCodec record) {
        new PrinterGenerator(generated).write(record);
    }

    private void write(RecordCodec record) {
        code.loadArg(1);
        code.invokeVirtual(JSON, Method.getMethod("byte[] buffer()"));
        code.storeLocal(buffer);
        takePosition();
        writeFields(record, () -> code.loadArg(0));
        flush();
        returnPosition();
        code.returnValue();
        code.endMethod();
    }

    private void writeFields(RecordCodec record, Runnable pushRecord) {
        RecordComponent[] components = record.type.getRecordComponents();
        fields += components.length;
        for (Component field : record.fields()) {
            RecordComponent component = components[field.index()];
            pending.writeBytes(Names.quoted(field.index() == 0 ? "" : ",", field.name(), ":"));
            if (field.codec() instanceof RecordCodec inner
                    && inner.isDefined()
                    && fields + inner.fields().size() <= MOST_FIELDS) {
                generated.pushField(component, code, pushRecord);
                writeRecord(inner);
            } else {
                flush();
                writeValue(field, component, pushRecord);
            }
        }
    }

    /** Takes the record from the stack. */
    private void writeRecord(RecordCodec record) {
        Label present = new Label();
        Label done = new Label();
        byte[] before = pending.toByteArray();
        int usedBefore = usedBytes;
        int value = code.newLocal(OBJECT);
        code.storeLocal(value);
        code.loadLocal(value);
        code.ifNonNull(present);
        pending.writeBytes(NULL);
        flush();
        int usedIfNull = usedBytes;
        code.goTo(done);

        code.mark(present);
        usedBytes = usedBefore;
        pending.writeBytes(before);
        pending.write('{');
        writeFields(record, () -> code.loadLocal(value));
        pending.write('}');
        flush();
        code.mark(done);
        usedBytes = Math.max(usedBytes, usedIfNull);
    }

    private void writeValue(Component field, RecordComponent component, Runnable pushRecord) {
        Class<?> declared = component.getType();
        if (declared == int.class || declared == long.class || declared == boolean.class) {
            use(Digits.MOST_BYTES);
            Type type = generated.pushField(component, code, pushRecord);
            code.cast(type, declared == int.class ? Type.LONG_TYPE : type);
            code.loadLocal(buffer);
            code.loadLocal(at);
            if (declared == boolean.class) {
                code.invokeStatic(JSON, Method.getMethod("int bool(boolean, byte[], int)"));
            } else {
                code.invokeStatic(Type.getType(Digits.class), Method.getMethod("int write(long, byte[], int)"));
            }
            code.storeLocal(at);
            return;
        }
        returnPosition();
        generated.pushConstant(field.codec().asPart(), Part.class, code);
        code.valueOf(generated.pushField(component, code, pushRecord));
        code.loadArg(1);
        code.invokeVirtual(Type.getType(Part.class), Method.getMethod("void print(Object, " + OUT + ")"));
        takePosition();
    }

    private void flush() {
        byte[] text = pending.toByteArray();
        pending.reset();
        for (int start = 0; start < text.length; start += JsonOutput.LITERAL_BYTES) {
            int length = Math.min(JsonOutput.LITERAL_BYTES, text.length - start);
            use(JsonOutput.LITERAL_BYTES);
            code.push(JsonOutput.wordOf(text, start));
            if (length > Long.BYTES) {
                code.push(JsonOutput.wordOf(text, start + Long.BYTES));
            }
            code.loadLocal(buffer);
            code.loadLocal(at);
            code.invokeStatic(
                    JSON,
                    Method.getMethod("void store(long, " + (length > Long.BYTES ? "long, " : "") + "byte[], int)"));
            code.iinc(at, length);
        }
    }

    /** Makes sure that the slack has so many more bytes. */
    private void use(int bytes) {
        if (usedBytes + bytes > JsonOutput.SLACK_BYTES) {
            returnPosition();
            takePosition();
        }
        usedBytes += bytes;
    }

    private void takePosition() {
        code.loadArg(1);
        code.invokeVirtual(JSON, Method.getMethod("int positionBeforeSlack()"));
        code.storeLocal(at);
        usedBytes = 0;
    }

    private void returnPosition() {
        code.loadArg(1);
        code.loadLocal(at);
        code.invokeVirtual(JSON, Method.getMethod("void moveTo(int)"));
    }
}
