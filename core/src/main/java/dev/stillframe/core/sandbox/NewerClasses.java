package dev.stillframe.core.sandbox;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** The JDK's classes that release 0.2.0 refuses, so that a cluster with such nodes must not take a jar that names one. */
final class NewerClasses {
    private static final List<String> PREFIXES =
            List.of("java/security/", "javax/crypto/", "java/text/Normalizer", "java/util/Currency");

    private NewerClasses() {}

    static boolean areNamedIn(byte[] classFile) {
        return PREFIXES.stream().anyMatch(new String(classFile, StandardCharsets.ISO_8859_1)::contains);
    }
}
