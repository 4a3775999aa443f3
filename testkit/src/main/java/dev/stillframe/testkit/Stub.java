package dev.stillframe.testkit;

import dev.stillframe.api.Service;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import org.jspecify.annotations.Nullable;

/** A service's method as the test sees it. The cluster loads its own copy of each class, so values cross as JSON. */
record Stub(String service, String method, Codec argument, Codec result) {
    static Stub of(Reference reference, Codecs codecs) {
        Method method = serviceMethodOf(reference);
        try {
            return new Stub(
                    serviceOf(method),
                    ServiceMethod.nameOf(method),
                    codecs.of(method.getParameterCount() > 1 ? method.getGenericParameterTypes()[1] : Void.class),
                    codecs.of(method.getReturnType() == void.class ? Void.class : method.getGenericReturnType()));
        } catch (UnsupportedTypeException e) {
            throw new IllegalArgumentException(method + ": " + e.getMessage(), e);
        }
    }

    static Method serviceMethodOf(Reference reference) {
        Method method = methodOf(reference);
        if (!method.getDeclaringClass().isAnnotationPresent(Service.class)
                || !Modifier.isPublic(method.getModifiers())) {
            throw notAService(null);
        }
        return method;
    }

    static String serviceOf(Method method) {
        return method.getDeclaringClass().getAnnotation(Service.class).name();
    }

    private static Method methodOf(Reference reference) {
        ClassLoader loader = reference.getClass().getClassLoader();
        try {
            Method describe = reference.getClass().getDeclaredMethod("writeReplace");
            describe.setAccessible(true);
            var lambda = (SerializedLambda) describe.invoke(reference);
            return Class.forName(lambda.getImplClass().replace('/', '.'), false, loader)
                    .getDeclaredMethod(
                            lambda.getImplMethodName(),
                            MethodType.fromMethodDescriptorString(lambda.getImplMethodSignature(), loader)
                                    .parameterArray());
        } catch (ReflectiveOperationException e) {
            throw notAService(e);
        }
    }

    private static IllegalArgumentException notAService(@Nullable Throwable cause) {
        return new IllegalArgumentException("expected a reference to a service's method, such as Cart::add", cause);
    }
}
