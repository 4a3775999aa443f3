package dev.stillframe.core.sandbox;

/** The ways in which a JDK call's cost depends on sizes. Operands are the receiver and the arguments. */
enum Charge {
    /** Steps for the length of each operand. */
    SCANS,
    /** Steps and bytes for the length of each argument. */
    COPIES,
    /** Steps and bytes for the length of the result, which is never much longer than the operands. */
    MAKES,
    /** Steps and bytes for the length of the first operand, which a stream may collect. */
    FEEDS,
    /** Steps and bytes for each int argument, as a number of elements. */
    SIZED,
    /** Steps for all that the first argument holds, which is hashed or compared. */
    KEYED,
    /** Steps for all that each operand holds. */
    COMPARES,
    /** Steps for sorting the first operand. */
    SORTS,
    /** Steps for the length of the first operand, if it is a linked list. */
    INDEXES,
    /** Steps for moving the first operand's elements, if it is an array list. */
    SHIFTS,
    /** Steps for hashing the second operand, if the first is a set. */
    JOINS,
    /** Steps for looking for the second operand in the first. */
    SEARCHES,
    /** Steps for looking for each element of one collection in another. */
    CROSSES,
    /** Steps for looking for the second operand in a text, from its end, which the JDK does a character at a time. */
    SEARCHES_BACK,
    /** Steps for looking for each element of the first operand in the second. */
    RETAINS,
    /** Steps for the length of the first operand, if it is a range of a sorted set or map. */
    COUNTS,
    /** Steps and bytes for making a string of every few characters of the first operand. */
    SPLITS,
    /** A higher fixed price, for work of about a microsecond. */
    SLOW,
    /** Steps and bytes for the stack trace of a new exception, by the depth of the run. */
    TRACES,
    /** Steps for the square of each operand's digits. An int argument is a number of digits. */
    MULTIPLIES,
    /** The result is a stream with no source in memory, which pays for each element as it is drawn. */
    STREAMS,
    /** The result is a function that calls the operands, whose frames are the JDK's and so are not counted. */
    COMPOSES,
    /** The last argument is turned into text, the same on every replica. */
    PRINTS
}
