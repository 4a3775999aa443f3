package dev.stillframe.core.sandbox;

/** What becomes of a run that parses with the pattern letter z or v. The names that those take are each JDK's own. */
public enum NamesOfZones {
    /** For what has been accepted already, and must come out as it did. {@link Meter#hasParsedNamesOfZones} is set. */
    PARSED,

    /** The parse throws, as in an update from cluster version 7 on. */
    THROWN,

    /** The run is halted. So a read has no answer, which a verifier could compute otherwise. */
    REFUSED;

    public static final String ADVICE = "the names that z and v parse differ between JDKs; use XXX";
}
