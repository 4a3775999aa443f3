/**
 * A group's state: an ordered, copy-on-write Merkle B+tree of byte keys and values. A {@link
 * dev.stillframe.core.group.state.Snapshot} is a pointer to one version, and a {@link dev.stillframe.core.group.state.Draft} makes
 * the next. The tree's shape, and so its root hash, follows from the sequence of puts and deletes alone.
 */
package dev.stillframe.core.group.state;
