package dev.stillframe.core.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * A hidden class that is being generated for a record. It can neither see the record's loader nor touch its private
 * members, so it works through direct method handles. Those are its constants, and the JIT inlines them.
 */
final class HiddenClass<T> {
    private static final Type HANDLE = Type.getType(MethodHandle.class);
    private static final Handle CLASS_DATA_AT = new Handle(
            Opcodes.H_INVOKESTATIC,
            Type.getInternalName(MethodHandles.class),
            "classDataAt",
            MethodType.methodType(Object.class, MethodHandles.Lookup.class, String.class, Class.class, int.class)
                    .descriptorString(),
            false);

    private final Class<T> parent;
    private final Class<?> record;
    private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
    private final List<Object> constants = new ArrayList<>();

    HiddenClass(Class<T> parent, Class<?> record) {
        this.parent = parent;
        this.record = record;
        String name = Type.getInternalName(parent);
        writer.visit(Opcodes.V21, Opcodes.ACC_FINAL, name + "Impl", null, name, null);
        GeneratorAdapter code = method("void <init>()");
        code.loadThis();
        code.invokeConstructor(Type.getType(parent), Method.getMethod("void <init>()"));
        code.returnValue();
        code.endMethod();
    }

    GeneratorAdapter method(String signature) {
        return method(Method.getMethod(signature));
    }

    GeneratorAdapter method(Method method) {
        return new GeneratorAdapter(Opcodes.ACC_PUBLIC, method, null, null, writer);
    }

    void pushConstant(@Nullable Object constant, Class<?> type, GeneratorAdapter code) {
        if (constant == null) {
            code.visitInsn(Opcodes.ACONST_NULL);
            return;
        }
        code.push(new ConstantDynamic("_", Type.getDescriptor(type), CLASS_DATA_AT, constants.size()));
        constants.add(constant);
    }

    /** Pushes a field of the record that is the method's first argument, and returns its type, with classes erased. */
    Type pushField(RecordComponent component, GeneratorAdapter code) {
        return pushField(component, code, () -> code.loadArg(0));
    }

    Type pushField(RecordComponent component, GeneratorAdapter code, Runnable pushRecord) {
        try {
            Class<?> owner = component.getDeclaringRecord();
            MethodHandle getter = inside(owner).findGetter(owner, component.getName(), component.getType());
            return Type.getType(invoke(getter, code, _ -> pushRecord.run()).returnType());
        } catch (ReflectiveOperationException e) {
            throw lacking(e);
        }
    }

    /** Calls the canonical constructor with what is pushed for each index and erased type. */
    void pushNew(Class<?> made, GeneratorAdapter code, BiConsumer<Integer, Type> pushComponent) {
        List<Class<?>> components = Arrays.stream(made.getRecordComponents())
                .<Class<?>>map(RecordComponent::getType)
                .toList();
        try {
            invoke(inside(made).findConstructor(made, MethodType.methodType(void.class, components)), code, erased -> {
                for (int i = 0; i < erased.parameterCount(); i++) {
                    pushComponent.accept(i, Type.getType(erased.parameterType(i)));
                }
            });
        } catch (ReflectiveOperationException e) {
            throw lacking(e);
        }
    }

    T instantiate() {
        try {
            return parent.cast(MethodHandles.lookup()
                    .defineHiddenClassWithClassData(writer.toByteArray(), List.copyOf(constants), true)
                    .lookupClass()
                    .getDeclaredConstructor()
                    .newInstance());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the class that was generated for " + record.getName() + " is broken", e);
        }
    }

    private MethodType invoke(MethodHandle handle, GeneratorAdapter code, Consumer<MethodType> pushArguments) {
        MethodType erased = handle.type().erase();
        pushConstant(handle.asType(erased), MethodHandle.class, code);
        pushArguments.accept(erased);
        code.invokeVirtual(HANDLE, new Method("invokeExact", erased.descriptorString()));
        return erased;
    }

    private static MethodHandles.Lookup inside(Class<?> type) throws IllegalAccessException {
        return MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    }

    private LinkageError lacking(ReflectiveOperationException cause) {
        return new LinkageError(record.getName() + " lacks a member that every record has", cause);
    }
}
