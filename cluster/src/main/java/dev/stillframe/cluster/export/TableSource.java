package dev.stillframe.cluster.export;

import dev.stillframe.core.reads.export.ScanPart;
import java.util.Map;

/** Answers the requests under {@code /v1/tables}. */
interface TableSource {
    /** The cluster cannot go on from a token. */
    final class BadToken extends Exception {
        BadToken(String message) {
            super(message);
        }
    }

    /** The cluster has stopped for good, and has no changes after a token. */
    final class Stopped extends RuntimeException {}

    /**
     * Returns the JSON of each of the answer's fields.
     *
     * @param table such as {@code catalog.items}
     * @param request what follows the table's path in a URL
     */
    Map<String, String> get(String table, String request) throws BadToken;

    /** Equal for two pages' names unless the service was resharded between them. */
    default long generationOf(String page) {
        return ScanPart.generationIn(page);
    }
}
