package dev.stillframe.core.codec;

import dev.stillframe.api.WasInt;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.AnnotatedWildcardType;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A type with no variables left in it. Unlike reflection's types, it can be built, and compared whoever made it.
 *
 * @param wasInt whether it is marked {@link WasInt}
 */
record ClosedType(Class<?> raw, List<ClosedType> arguments, boolean wasInt) {
    /** Stops a record such as {@code Nest<T>(Nest<List<T>> next)}, which would need a new codec at every level. */
    private static final int MAX_CLASSES = 32;

    ClosedType(Class<?> raw, List<ClosedType> arguments) {
        this(raw, arguments, false);
    }

    static ClosedType of(Class<?> raw, ClosedType... arguments) {
        return new ClosedType(raw, List.of(arguments));
    }

    static ClosedType of(Type type, Map<Type, ClosedType> variables, String path) throws UnsupportedTypeException {
        ClosedType closed = switch (type) {
            case Class<?> plain when plain.getTypeParameters().length == 0 -> of(plain);
            case Class<?> raw ->
                throw new UnsupportedTypeException(
                        "the raw type " + raw.getName(), path, "give its type arguments, if need be inside a record");
            case ParameterizedType generic -> {
                List<ClosedType> arguments = new ArrayList<>();
                for (Type argument : generic.getActualTypeArguments()) {
                    arguments.add(of(argument, variables, path));
                }
                yield new ClosedType((Class<?>) generic.getRawType(), arguments);
            }
            case WildcardType wildcard -> of(wildcard.getUpperBounds()[0], variables, path);
            case GenericArrayType array -> throw new UnsupportedTypeException(array.getTypeName(), path, "use a List");
            default -> variables.get(type);
        };
        if (closed == null) {
            throw new UnsupportedTypeException("the type variable " + type.getTypeName(), path, "name a concrete type");
        }
        if (closed.classes() > MAX_CLASSES) {
            throw new UnsupportedTypeException(
                    type.getTypeName(), path, "a type may name " + MAX_CLASSES + " classes at most");
        }
        return closed;
    }

    /** This type, with the marks that it has where it is declared. */
    ClosedType markedAs(AnnotatedType declared) {
        if (declared instanceof AnnotatedWildcardType wildcard) {
            return markedAs(wildcard.getAnnotatedUpperBounds()[0]);
        }
        List<ClosedType> marked = new ArrayList<>(arguments);
        if (declared instanceof AnnotatedParameterizedType generic) {
            AnnotatedType[] inside = generic.getAnnotatedActualTypeArguments();
            for (int i = 0; i < inside.length; i++) {
                marked.set(i, arguments.get(i).markedAs(inside[i]));
            }
        }
        return new ClosedType(raw, marked, wasInt || declared.isAnnotationPresent(WasInt.class));
    }

    private int classes() {
        int count = 1;
        for (ClosedType argument : arguments) {
            count += argument.classes();
        }
        return count;
    }

    /** What the class's own type variables stand for. */
    Map<Type, ClosedType> variables() {
        Map<Type, ClosedType> variables = new HashMap<>();
        for (int i = 0; i < arguments.size(); i++) {
            variables.put(raw.getTypeParameters()[i], arguments.get(i));
        }
        return variables;
    }

    /** A direct subtype of this interface, with the arguments that it has when it is one of this type. */
    ClosedType narrowTo(Class<?> subtype, String path) throws UnsupportedTypeException {
        Map<Type, ClosedType> variables = new HashMap<>();
        for (Type parent : subtype.getGenericInterfaces()) {
            if (parent instanceof ParameterizedType generic && generic.getRawType() == raw) {
                for (int i = 0; i < arguments.size(); i++) {
                    variables.put(generic.getActualTypeArguments()[i], arguments.get(i));
                }
            }
        }
        List<ClosedType> narrowed = new ArrayList<>();
        for (Type parameter : subtype.getTypeParameters()) {
            narrowed.add(of(parameter, variables, path));
        }
        return new ClosedType(subtype, narrowed);
    }

    @Override
    public String toString() {
        return arguments.isEmpty()
                ? raw.getSimpleName()
                : arguments.stream()
                        .map(ClosedType::toString)
                        .collect(Collectors.joining(", ", raw.getSimpleName() + "<", ">"));
    }
}
