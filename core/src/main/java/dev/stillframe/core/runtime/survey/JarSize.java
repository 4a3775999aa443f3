package dev.stillframe.core.runtime.survey;

import java.util.regex.Pattern;

/** The heap that one version of an application takes: its classes with its constants, those constants alone, and its shards. */
public record JarSize(String application, long bytes, long constantBytes, long shardBytes) {
    private static final String GAP = " ";
    private static final Pattern TEXT = Pattern.compile("(\\d{1,18} ){3}.+");

    /** No version looks so. */
    static boolean isText(String text) {
        return TEXT.matcher(text).matches();
    }

    static JarSize parse(String text) {
        String[] words = text.split(GAP, 4);
        return new JarSize(words[3], Long.parseLong(words[0]), Long.parseLong(words[1]), Long.parseLong(words[2]));
    }

    String toText() {
        return bytes + GAP + constantBytes + GAP + shardBytes + GAP + application;
    }
}
