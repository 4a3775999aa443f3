/**
 * Runs a read's whole tree of calls on one thread, at one frame. Start at {@link dev.stillframe.core.reads.chain.Chain}. Rows come
 * to the calls from a {@link dev.stillframe.core.reads.chain.Source}, and only a call that needs a great many goes to its rows.
 */
package dev.stillframe.core.reads.chain;
