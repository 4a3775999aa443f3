/**
 * Takes reads, and decides where each runs. Every read comes in by an {@link dev.stillframe.core.reads.read.Intake}. A {@link dev.stillframe.core.reads.read.Lane} is one thread's side, and {@link
 * dev.stillframe.core.reads.read.Reads} the replica's: it relays work to other nodes, and gives lanes what other nodes relay.
 */
package dev.stillframe.core.reads.read;
