package dev.stillframe.core.updates.archive;

/** Why an archive cannot give what was asked of it, in words for an operator. */
public final class ArchiveRefusal extends RuntimeException {
    ArchiveRefusal(String message) {
        super(message);
    }

    static ArchiveRefusal missing(String file) {
        return new ArchiveRefusal(file + " is missing. Copy it again, or choose a time that does not need it");
    }

    static ArchiveRefusal damaged(String file, Exception how) {
        return new ArchiveRefusal(file + " is damaged or cut short (" + how.getMessage()
                + "). Copy it again, or choose a time that does not need it");
    }
}
