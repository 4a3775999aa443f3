/**
 * A node's copy of other groups' rows, and of its own: off the heap, bounded, in key order, and with a version for each
 * recent frame. The replica's thread writes it, and every lane reads it through a {@link
 * dev.stillframe.core.reads.store.Cursor}, with no locks.
 *
 * <p>A table's rows lie in small leaves that never change. A write makes a new leaf, which points back to the one that it
 * replaces. A reader copies a leaf out, and then checks that no memory was reused meanwhile, so it pins nothing.
 *
 * <p>On a reader, what does not fit goes to disk, in pages that never change either. A leaf that is based on a page holds only the rows
 * that have since been changed, or read often. So blocks are applied without the disk, and versions are all in memory.
 */
package dev.stillframe.core.reads.store;
