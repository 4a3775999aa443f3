/** Gets the rows that a node's store lacks from their groups, and serves its own group's rows to other nodes. */
package dev.stillframe.core.reads.fetch;
