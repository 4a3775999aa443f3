package dev.stillframe.core.app;

import dev.stillframe.core.codec.Codec;
import java.util.stream.Stream;

/**
 * The type of a table's values, or of one part of a method's messages.
 *
 * @param slot names that table or part within its service, in every version
 */
public record StoredType(String service, String slot, Codec codec) {
    public static StoredType of(TableType table) {
        return new StoredType(table.service().name(), table.identity(), table.value());
    }

    /** A handler's argument, or a callback's context. Unlike a table's, its slot has no colon. */
    public static StoredType argumentOf(ServiceMethod method) {
        return new StoredType(method.service().name(), argumentSlot(method.name(), method.kind()), method.argument());
    }

    public static StoredType outcomeOf(ServiceMethod callback) {
        return new StoredType(callback.service().name(), outcomeSlot(callback.name()), callback.reply());
    }

    public static String argumentSlot(String method, ServiceMethod.Kind kind) {
        return method + (kind == ServiceMethod.Kind.CALLBACK ? " context" : " argument");
    }

    public static String outcomeSlot(String callback) {
        return callback + " outcome";
    }

    public static boolean isOfTable(String slot) {
        return slot.contains(":");
    }

    /** The name of a slot's table or method. */
    public static String nameIn(String slot) {
        return slot.substring(0, slot.indexOf(isOfTable(slot) ? ':' : ' '));
    }

    public static Stream<StoredType> allOf(Program program) {
        return program.services().stream().flatMap(StoredType::allOf);
    }

    public static Stream<StoredType> allOf(ServiceType service) {
        return Stream.concat(
                service.declaredTables().stream().map(StoredType::of),
                service.methods().stream().flatMap(method -> switch (method.kind()) {
                    case READ -> Stream.empty();
                    case UPDATE -> Stream.of(argumentOf(method));
                    case CALLBACK -> Stream.of(argumentOf(method), outcomeOf(method));
                }));
    }
}
