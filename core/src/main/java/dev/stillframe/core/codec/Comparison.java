package dev.stillframe.core.codec;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Collects the reasons why one version of a type cannot read what another wrote. */
final class Comparison {
    private static final Pattern INT = Pattern.compile("\\b(int|Integer)\\b");

    /** A record to which the reader has added fields. */
    record Change(String path, RecordCodec reader, RecordCodec writer, List<Component> added) {}

    private final List<Change> changes = new ArrayList<>();
    private final List<String> reasons = new ArrayList<>();
    private final List<String> conflicts = new ArrayList<>();
    private final List<String> renames = new ArrayList<>();
    private final Set<List<Codec>> compared = new HashSet<>();

    static Comparison of(Codec reader, Codec writer) {
        Comparison comparison = new Comparison();
        comparison.check(reader, writer, reader.type.getSimpleName());
        return comparison;
    }

    void check(Codec reader, Codec writer, String path) {
        if (sameKind(reader, writer, path) && compared.add(List.of(reader, writer))) {
            reader.compare(writer, path, this);
        }
    }

    boolean sameKind(Codec reader, Codec writer, String path) {
        boolean same = reader.kind.equals(writer.kind);
        if (!same) {
            report(path, retyping(writer.kind, reader.kind));
        }
        return same;
    }

    static String retyping(String from, String to) {
        String change = "the type changed from " + from + " to " + to;
        if (!asLongs(from).equals(asLongs(to))) {
            return change;
        }
        return INT.matcher(from).results().count() >= INT.matcher(to).results().count()
                ? change
                        + "; mark each long that was an int as @WasInt, or use keyWasInt() or valueWasInt() on its table"
                : change
                        + "; a long that was an int needs @WasInt, but one that was never an int can neither become one nor have that mark";
    }

    private static String asLongs(String kind) {
        return INT.matcher(kind).replaceAll(found -> found.group().equals("int") ? "long" : "Long");
    }

    static String renaming(List<String> removed, List<String> added) {
        return "removing " + removed + " while adding " + added + " looks like a rename, which would lose the data;"
                + " if it is not one, add in one version and remove in the next";
    }

    void reportRename(String path, List<String> removed, List<String> added) {
        report(path, renaming(removed, added));
        renames.add(reasons.getLast());
    }

    /** The conflicts, less those that may be two unrelated changes. */
    List<String> retypings() {
        return conflicts.stream().filter(reason -> !renames.contains(reason)).toList();
    }

    void report(String path, String reason) {
        lacks(path, reason);
        conflicts.add(reasons.getLast());
    }

    /** Reports a constant or a subtype that the reader lacks. That matters only to the values that use it. */
    void lacks(String path, String reason) {
        reasons.add(path + ": " + reason);
    }

    /** The reasons that hold whatever the values are. */
    List<String> conflicts() {
        return List.copyOf(conflicts);
    }

    void note(Change change) {
        changes.add(change);
    }

    List<Change> changes() {
        return changes;
    }

    List<String> reasons() {
        return List.copyOf(reasons);
    }
}
