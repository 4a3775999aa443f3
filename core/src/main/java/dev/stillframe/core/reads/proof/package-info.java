/**
 * Proofs of reads. The node that ran a chain asks each group that it touched for a pruned tree of the rows, and for a
 * majority's signatures of the height. Nothing here runs, or is loaded, until somebody asks for a proof.
 */
package dev.stillframe.core.reads.proof;
