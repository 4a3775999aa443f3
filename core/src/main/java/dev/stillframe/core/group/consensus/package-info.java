/**
 * Raft for one group, with no I/O, threads or clock of its own. {@link dev.stillframe.core.group.consensus.Raft} is the way
 * in. A replica is in one role at a time: following, campaigning or leading. It differs from textbook Raft in that no
 * replica trusts its disk at a start: see {@code Standing}, {@code Quorum} and {@code Batons}, and
 * docs/internals/consensus.md.
 */
package dev.stillframe.core.group.consensus;
