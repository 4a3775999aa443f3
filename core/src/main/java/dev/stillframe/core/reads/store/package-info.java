/**
 * A node's copy of other groups' rows, and of its own: off the heap, bounded, in key order, and with a version for each
 * recent frame. The replica's thread writes it, and every lane reads it through a {@link
 * dev.stillframe.core.reads.store.Cursor}, with no locks.
 *
 * <p>A table's rows lie in small leaves that never change. A write makes a new leaf, which points back to the one that it
 * replaces. A reader copies a leaf out, and then checks that no memory was reused meanwhile, so it pins nothing.
 */
package dev.stillframe.core.reads.store;
