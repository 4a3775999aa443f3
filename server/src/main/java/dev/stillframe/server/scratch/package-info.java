/** The file in which a reader keeps the rows that do not fit in its memory, and the batches in which that is read. */
package dev.stillframe.server.scratch;
