/** A continuous backup's blocks: how a replica gives them, how they are checked and cut at a frame, and how a restore applies them. */
package dev.stillframe.core.updates.archive;
