/**
 * Keeps the results of calls, with what they were charged and the rows that they depend on, and learns which methods repay that. A
 * reused call is charged as if it had run, so no caller can tell.
 */
package dev.stillframe.core.reads.reuse;
