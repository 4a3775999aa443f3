/**
 * The archive, from which a cluster or a table can be had as it was at any moment.
 *
 * <p>An {@link dev.stillframe.core.updates.archive.Archiver} takes each second's blocks from the replicas, which keep nothing for it. A
 * {@link dev.stillframe.core.updates.archive.Replay} applies those to a base, which is an ordinary backup, and runs no service code.
 */
package dev.stillframe.core.updates.archive;
