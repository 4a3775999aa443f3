/**
 * Keeps a node's store up with the groups. {@link dev.stillframe.core.reads.feed.Feeds} follows each group's certified blocks
 * from one of its replicas, and copies the tables that are worth their room. {@link dev.stillframe.core.reads.feed.FeedServer}
 * and {@link dev.stillframe.core.reads.feed.TableServer} are the replica's side. All of it belongs to the replica's thread.
 */
package dev.stillframe.core.reads.feed;
