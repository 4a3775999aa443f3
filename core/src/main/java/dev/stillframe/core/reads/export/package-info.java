/**
 * Lets a client read a whole table at one frame, and follow its changes from a token. The client holds the only cursor, so
 * a slow one holds nothing back. Every group is asked, and speaks only for the shards that it held at each stamp, so a
 * shard that moves needs no other care.
 */
package dev.stillframe.core.reads.export;
