/**
 * Lets a client read a whole table at one frame, and follow its changes from a token. The client holds the only cursor, so
 * a slow one holds nothing back. Each group says which shards it held at which stamps, and gives their changes. An answer
 * stands only if those tenures leave no key uncovered at any stamp, so nothing rests on today's groups, shards or tables.
 */
package dev.stillframe.core.reads.export;
