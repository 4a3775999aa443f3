/** A group's applied blocks: their headers and digests, the window of snapshots, and where things lie in the state. */
package dev.stillframe.core.group.ledger;
