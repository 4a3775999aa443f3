/**
 * Keeps a reader's rows over a restart, in one file for each group. A file has a header of the group, and then, in the order in which
 * the store had them, every later block and excerpts of the tables.
 *
 * <p>The rule: any start of a file, replayed, gives exactly the group's rows at its last header, in the ranges that its excerpts
 * cover. So nothing need be synced, and a kill or damage only makes a file shorter. Whether that header is of the group's present
 * history is not known here. No lane sees the rows until a replica has sent a block that names the header's digest.
 */
package dev.stillframe.core.reads.kept;
