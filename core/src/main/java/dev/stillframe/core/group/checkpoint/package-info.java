/** Whole copies of a group's state: kept on a replica's disk, and streamed to a replica that has fallen behind. */
package dev.stillframe.core.group.checkpoint;
