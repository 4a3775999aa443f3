/**
 * Writes tables to files as they were at one frame. It is an ordinary follower of them, so the nodes keep nothing for it, and
 * it may take longer than a frame lasts. Its copies lie on disk.
 */
package dev.stillframe.cluster.export;
