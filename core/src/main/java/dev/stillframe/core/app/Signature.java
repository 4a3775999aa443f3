package dev.stillframe.core.app;

import dev.stillframe.api.Atomic;
import dev.stillframe.api.Backfill;
import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Read;
import dev.stillframe.api.ReadsOwnService;
import dev.stillframe.api.Recursive;
import dev.stillframe.api.Row;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Update;
import dev.stillframe.api.WasInt;
import dev.stillframe.core.app.ServiceMethod.Kind;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.UnsupportedTypeException;
import dev.stillframe.core.sandbox.Problems;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a Java method's declaration says about it as a service method. */
record Signature(Method method, Kind kind) {
    /** Null for a helper, and for a method with problems. */
    static @Nullable Signature of(Method method, Problems problems) {
        Class<?>[] parameters = method.getParameterTypes();
        boolean takesContext = parameters.length > 0 && (parameters[0] == Read.class || parameters[0] == Update.class);
        if (!takesContext || !Modifier.isPublic(method.getModifiers()) || !Modifier.isStatic(method.getModifiers())) {
            if (method.isAnnotationPresent(Backfill.class)) {
                problems.add(where(method), "is a @Backfill, so it must be public static and take an Update first");
            } else if (method.isAnnotationPresent(Exposed.class)) {
                String context = parameters.length > 0 && parameters[0] == Context.class ? ", not a Context" : "";
                problems.add(
                        where(method),
                        "is @Exposed, so it must be public static and take a Read or an Update first" + context);
            }
            return null;
        }
        Kind kind = parameters[0] == Read.class ? Kind.READ : parameters.length == 3 ? Kind.CALLBACK : Kind.UPDATE;
        var signature = new Signature(method, kind);
        String problem = signature.problem();
        if (problem != null) {
            problems.add(where(method), problem);
            return null;
        }
        return signature;
    }

    static String where(Method method) {
        return method.getDeclaringClass().getName() + "." + method.getName();
    }

    String name() {
        return ServiceMethod.nameOf(method);
    }

    Type argument() {
        return method.getParameterCount() > 1 ? method.getGenericParameterTypes()[1] : Void.class;
    }

    Codec argumentIn(Codecs codecs) throws UnsupportedTypeException {
        if (backfilled() != null) {
            return codecs.of(BackfillStep.class);
        }
        return method.getParameterCount() > 1
                ? codecs.ofDeclared(method.getAnnotatedParameterTypes()[1])
                : codecs.of(Void.class);
    }

    Codec resultIn(Codecs codecs) throws UnsupportedTypeException {
        if (backfilled() != null) {
            return codecs.of(BackfillStep.Progress.class);
        }
        return method.getReturnType() == void.class
                ? codecs.of(Void.class)
                : codecs.ofDeclared(method.getAnnotatedReturnType());
    }

    Codec replyIn(Codecs codecs) throws UnsupportedTypeException {
        return kind == Kind.CALLBACK
                ? codecs.ofDeclared(((AnnotatedParameterizedType) method.getAnnotatedParameterTypes()[2])
                        .getAnnotatedActualTypeArguments()[0])
                : codecs.of(Void.class);
    }

    /** The name of its table, if it is a backfill. */
    @Nullable
    String backfilled() {
        Backfill mark = method.getAnnotation(Backfill.class);
        return mark == null ? null : mark.value();
    }

    /** What is wrong with a backfill, given the table of that name, if its service has one. */
    @Nullable
    String backfillProblem(@Nullable TableType table, boolean linked) {
        if (table == null) {
            return "is a @Backfill, but its service has no table named " + backfilled();
        }
        List<Class<?>> wanted = List.of(table.declared.keyType(), table.declared.valueType());
        if (!(argument() instanceof ParameterizedType row)
                || row.getRawType() != Row.class
                || !Arrays.equals(row.getActualTypeArguments(), wanted.toArray())) {
            return "is a @Backfill of " + table + ", so it must take a Row<"
                    + wanted.getFirst().getSimpleName() + ", "
                    + wanted.getLast().getSimpleName() + ">";
        }
        return linked
                ? "is a @Backfill, which only `stillframe backfill` can run; put its work in a method that both call"
                : null;
    }

    /** The component of the argument that picks the shard. Null if the whole argument does, or nothing. */
    @Nullable
    RecordComponent keyComponent() {
        return argumentIsKey() ? null : markedComponents().stream().findFirst().orElse(null);
    }

    /** The type of what picks the shard. A callback has none, since it runs on the shard that sent the message. */
    @Nullable
    Class<?> keyType() {
        if (kind == Kind.CALLBACK) {
            return null;
        }
        RecordComponent component = keyComponent();
        return component != null ? component.getType() : argumentIsKey() ? method.getParameterTypes()[1] : null;
    }

    /** For a method that has a shard key. */
    boolean keyWasInt() {
        RecordComponent component = keyComponent();
        return (component != null ? component.getAnnotatedType() : method.getAnnotatedParameterTypes()[1])
                .isAnnotationPresent(WasInt.class);
    }

    private boolean argumentIsKey() {
        Parameter[] parameters = method.getParameters();
        return parameters.length > 1 && parameters[1].isAnnotationPresent(ShardKey.class);
    }

    /** The name of a component of the argument, or the empty text for all of it. */
    String readerKey() {
        Exposed exposure = method.getAnnotation(Exposed.class);
        if (exposure != null && !exposure.readerKey().isEmpty()) {
            return exposure.readerKey();
        }
        RecordComponent component = keyComponent();
        return component == null ? "" : component.getName();
    }

    private List<RecordComponent> markedComponents() {
        return components()
                .filter(component -> component.isAnnotationPresent(ShardKey.class))
                .toList();
    }

    private boolean hasComponent(String name) {
        return components().anyMatch(component -> component.getName().equals(name));
    }

    private Stream<RecordComponent> components() {
        return method.getParameterCount() < 2 || !method.getParameterTypes()[1].isRecord()
                ? Stream.of()
                : Arrays.stream(method.getParameterTypes()[1].getRecordComponents());
    }

    private @Nullable String problem() {
        int count = method.getParameterCount();
        Exposed exposure = method.getAnnotation(Exposed.class);
        if (kind == Kind.CALLBACK ? method.getParameterTypes()[2] != Outcome.class : count > 2) {
            return "has too many parameters; gather them in a record, or make the method private if it is a helper";
        } else if (kind == Kind.CALLBACK && !(method.getGenericParameterTypes()[2] instanceof ParameterizedType)) {
            return "must say what its Outcome holds, as in Outcome<Receipt>";
        } else if (backfilled() != null && (kind != Kind.UPDATE || method.getReturnType() != void.class)) {
            return "is a @Backfill, so it must be an update that returns nothing";
        } else if (backfilled() != null && (exposure != null || argumentIsKey())) {
            return "is a @Backfill, which has neither @Exposed nor a @ShardKey";
        } else if (kind == Kind.CALLBACK && exposure != null) {
            return "is a callback, which cannot be @Exposed";
        } else if (exposure != null && exposure.admin() && exposure.users()) {
            return "cannot both need the admin key and be for users";
        } else if (exposure != null && !exposure.readerKey().isEmpty() && kind != Kind.READ) {
            return "is not a read, so it cannot have a readerKey";
        } else if (exposure != null && !exposure.readerKey().isEmpty() && !hasComponent(exposure.readerKey())) {
            return "has the readerKey " + exposure.readerKey() + ", which is no component of its argument's record";
        } else if (kind == Kind.READ && method.getReturnType() == void.class) {
            return "is a read, so it must return something";
        } else if (kind != Kind.READ && method.isAnnotationPresent(Recursive.class)) {
            return "is not a read, so it cannot be @Recursive";
        } else if (kind == Kind.READ && method.isAnnotationPresent(ReadsOwnService.class)) {
            return "is a read, which may always read its own service; remove @ReadsOwnService";
        } else if (kind == Kind.READ && method.isAnnotationPresent(Atomic.class)) {
            return "is a read, which always sees one state of all shards; remove @Atomic";
        } else if (markedComponents().size() > 1) {
            return "has an argument with more than one @ShardKey; gather them in a record, and mark that";
        }
        return null;
    }
}
