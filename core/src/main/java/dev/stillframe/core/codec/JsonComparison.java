package dev.stillframe.core.codec;

import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds what a new version of a type does to clients that were written for the old one. They know only its JSON. */
public final class JsonComparison {
    /** Each holds every value of those before it. */
    private static final List<List<Class<?>>> WIDENINGS = List.of(
            List.of(Byte.class, Short.class, Integer.class, Long.class, BigInteger.class, BigDecimal.class),
            List.of(Byte.class, Short.class, Float.class, Double.class),
            List.of(Integer.class, Double.class));

    private final boolean argument;
    private final List<String> breaks = new ArrayList<>();
    private final Set<List<Codec>> compared = new HashSet<>();

    private JsonComparison(boolean argument) {
        this.argument = argument;
    }

    /** Why an argument that the old type takes could be refused, or become another value. */
    public static List<String> ofArgument(Codec old, Codec next) {
        var comparison = new JsonComparison(true);
        comparison.compare(old, next, "argument");
        if (comparison.breaks.isEmpty() && old.holdsNothing() && !next.holdsNothing()) {
            comparison.note("argument", "is no longer empty, and old callers may send none");
        }
        return comparison.breaks;
    }

    /** Why a client could fail on a result, or miss a part of it. Clients ignore fields that they do not know. */
    public static List<String> ofResult(Codec old, Codec next) {
        var comparison = new JsonComparison(false);
        comparison.compare(old, next, "result");
        return comparison.breaks;
    }

    private void compare(Codec old, Codec next, String path) {
        if (old instanceof VoidCodec && (!argument || next instanceof RecordCodec)) {
            // A client that had nothing to send may send no text at all.
            noteIf(argument && !next.holdsNothing(), path, "is new, and old callers send none");
            return;
        }
        noteIf(argument && !old.isPrimitive() && next.isPrimitive(), path, "can no longer be null");
        noteIf(!argument && old.isPrimitive() && !next.isPrimitive(), path, "may now be null");
        compareValues(contentOf(old), contentOf(next), path);
    }

    private static Codec contentOf(Codec codec) {
        return codec instanceof OptionalCodec optional ? optional.content : codec;
    }

    private void compareValues(Codec old, Codec next, String path) {
        Codec oldItem = itemOf(old);
        Codec nextItem = itemOf(next);
        if (oldItem != null && nextItem != null) {
            noteIf(argument && old instanceof ListCodec && next instanceof SetCodec, path, "is now a set");
            noteIf(!argument && old instanceof SetCodec && next instanceof ListCodec, path, "may now have duplicates");
            if (old instanceof SetCodec && next instanceof SetCodec) {
                compareKeys(oldItem, nextItem, path + "[]");
            }
            compare(oldItem, nextItem, path + "[]");
        } else if (old instanceof MapCodec was && next instanceof MapCodec now) {
            compareKeys(was.key, now.key, path + "'s key");
            compare(was.key, now.key, path + "'s key");
            compare(was.value, now.value, path + "[]");
        } else if (old instanceof RecordCodec was && next instanceof RecordCodec now) {
            noteIf(
                    argument ? losesItsName(was, now) : gainsFieldForItsName(was, now),
                    path,
                    "is no longer the subtype " + was.type.getSimpleName()
                            + ", which the Java client names in \"type\"");
            compareFields(was, now, path);
        } else if (old instanceof SealedCodec && next instanceof SealedCodec) {
            compareSubtypes(subtypesOf(old), subtypesOf(next), path);
        } else if (old instanceof EnumCodec was && next instanceof EnumCodec now) {
            compareNames(was.names.all(), now.names.all(), path);
        } else {
            noteIf(
                    argument ? !takes(next, old) : !takes(old, next),
                    path,
                    "changed from " + nameOf(old) + " to " + nameOf(next));
        }
    }

    private static boolean losesItsName(RecordCodec old, RecordCodec next) {
        return old.isNamedInJson()
                && !(next.isNamedInJson() && next.type.getSimpleName().equals(old.type.getSimpleName()));
    }

    private static boolean gainsFieldForItsName(RecordCodec old, RecordCodec next) {
        return old.isNamedInJson() && next.fieldNames().contains(SealedCodec.DISCRIMINATOR);
    }

    /** No part of a key may be null, and keys that differ for their sender must differ for their receiver. */
    private void compareKeys(Codec old, Codec next, String path) {
        if (!(old instanceof RecordCodec was && next instanceof RecordCodec now)) {
            return;
        }
        noteIf(argument && !was.hasOwnEquals && now.hasOwnEquals, path, "has a new equals, by which two may be one");
        noteIf(
                !argument && was.hasOwnEquals && !now.hasOwnEquals,
                path,
                "has lost its equals, by which two may be one");
        for (Component field : now.fields()) {
            int place = was.fieldNames().indexOf(field.name());
            String name = path + "." + field.name();
            if (place >= 0) {
                compareKeys(was.parts().get(place), field.codec(), name);
            } else if (argument) {
                noteIf(!field.codec().isPrimitive(), name, "is new, and no part of a key may be left out");
            } else {
                note(name, "is new, and old callers cannot tell keys apart by it");
            }
        }
    }

    private static @Nullable Codec itemOf(Codec codec) {
        return switch (codec) {
            case ListCodec list -> list.item;
            case SetCodec set -> set.members.item;
            default -> null;
        };
    }

    private static boolean takes(Codec reader, Codec writer) {
        return reader.type == writer.type
                || WIDENINGS.stream()
                        .anyMatch(types ->
                                types.contains(writer.type) && types.indexOf(reader.type) > types.indexOf(writer.type))
                || (reader instanceof StringCodec && (writer instanceof EnumCodec || writer instanceof TupleCodec));
    }

    private static String nameOf(Codec codec) {
        return MethodType.methodType(codec.type).unwrap().returnType().getSimpleName();
    }

    private void compareFields(RecordCodec old, RecordCodec next, String path) {
        if (!compared.add(List.of(old, next))) {
            return;
        }
        Map<String, Component> left = new TreeMap<>();
        old.fields().forEach(field -> left.put(field.name(), field));
        for (Component field : next.fields()) {
            Component was = left.remove(field.name());
            String place = path + "." + field.name();
            if (argument && field.required() && (was == null || !was.required())) {
                note(place, "is now required, and calls without it fail: mark it @Added");
            } else if (was != null) {
                compare(was.codec(), field.codec(), place);
            }
        }
        left.keySet()
                .forEach(name ->
                        note(path + "." + name, argument ? "was removed, and calls with it fail" : "was removed"));
    }

    private static Map<String, Codec> subtypesOf(Codec sealed) {
        Map<String, Codec> subtypes = new TreeMap<>();
        sealed.parts().forEach(subtype -> subtypes.put(subtype.type.getSimpleName(), subtype));
        return subtypes;
    }

    private void compareSubtypes(Map<String, Codec> old, Map<String, Codec> next, String path) {
        compareNames(old.keySet(), next.keySet(), path);
        old.forEach((name, was) -> {
            Codec now = next.get(name);
            if (now != null) {
                compareValues(was, now, path + "." + name);
            }
        });
    }

    private void compareNames(Collection<String> old, Collection<String> next, String path) {
        List<String> unknown = new ArrayList<>(argument ? old : next);
        unknown.removeAll(Set.copyOf(argument ? next : old));
        noteIf(
                !unknown.isEmpty(),
                path,
                (argument ? "can no longer be " : "may now be ") + String.join(" or ", unknown));
    }

    private void noteIf(boolean broken, String path, String change) {
        if (broken) {
            note(path, change);
        }
    }

    private void note(String path, String change) {
        breaks.add(path + " " + change);
    }
}
