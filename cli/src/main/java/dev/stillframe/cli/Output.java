package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;

/** Prints what cannot simply be asked for again. {@code System.out} alone hides a full disk. */
final class Output {
    private Output() {}

    static void key(String key) {
        System.out.println(key);
        requireWritten("the key could not be written out, so nothing was changed");
    }

    static void answer(byte[] json) {
        System.out.writeBytes(json);
        System.out.println();
        requireWritten("the call succeeded, but its answer could not be written out");
    }

    private static void requireWritten(String otherwise) {
        if (System.out.checkError()) {
            throw new ClusterException(otherwise);
        }
    }
}
