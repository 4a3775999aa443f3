/**
 * Proofs of reads. The node that ran a chain asks each group that it touched for the rows that it read, and for a
 * majority's signatures of those. Nothing here runs, or is loaded, until somebody asks for a proof.
 */
package dev.stillframe.core.reads.proof;
