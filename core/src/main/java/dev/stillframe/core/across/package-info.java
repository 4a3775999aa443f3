/** What groups pass to each other: messages, shards that move or split, and backups of one frame. */
package dev.stillframe.core.across;
