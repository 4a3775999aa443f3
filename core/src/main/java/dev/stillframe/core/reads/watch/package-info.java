/**
 * Keeps the answers of watched reads up to date (P13). A {@code WatchStream} moves its watches from frame to frame together. It
 * carries an answer over only if the {@code ChangeTracker} has seen every block up to the new frame, and none touched what the read
 * depends on. In any doubt, the read runs again.
 */
package dev.stillframe.core.reads.watch;
