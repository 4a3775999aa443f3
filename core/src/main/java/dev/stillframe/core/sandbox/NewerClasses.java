package dev.stillframe.core.sandbox;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** The JDK's classes and members that release 0.2.0 refuses, so that a cluster with such nodes must not take a jar that names one. */
final class NewerClasses {
    private static final List<String> PREFIXES = List.of(
            "java/security/",
            "javax/crypto/",
            "java/text/Normalizer",
            "java/util/Currency",
            "java/util/stream/Stream$Builder",
            "java/time/format/ResolverStyle",
            "java/time/temporal/TemporalQuery");

    private static final List<String> MEMBERS = List.of(
            "java/time/format/DateTimeFormatter.parse(",
            "java/lang/String.indent(",
            "java/util/Arrays.deepEquals(",
            "java/util/Arrays.deepToString(",
            "java/util/Deque.removeFirstOccurrence(",
            "java/util/Deque.removeLastOccurrence(",
            "java/util/HexFormat.fromHexDigits",
            "java/util/Objects.deepEquals(",
            "java/util/Stack.elementAt(",
            "java/util/Stack.firstElement(",
            "java/util/Stack.lastElement(",
            "java/util/Stack.search(",
            "java/util/StringJoiner.merge(",
            "java/util/regex/Pattern.asMatchPredicate(",
            "java/util/regex/Pattern.asPredicate(",
            "java/util/regex/Pattern.splitAsStream(",
            "java/util/regex/Matcher.append",
            "java/util/regex/Matcher.replaceAll(Ljava/util/function/",
            "java/util/regex/Matcher.replaceFirst(Ljava/util/function/");

    private NewerClasses() {}

    static boolean include(String owner, String name, String descriptor) {
        return MEMBERS.stream().anyMatch((owner + "." + name + descriptor)::startsWith);
    }

    static boolean areNamedIn(byte[] classFile) {
        return PREFIXES.stream().anyMatch(new String(classFile, StandardCharsets.ISO_8859_1)::contains);
    }
}
