/**
 * After an election without a majority that remembers, a group's history may have gone back. This package keeps such a group
 * apart until it agrees again with what the other groups have heard from it.
 */
package dev.stillframe.core.across.rejoin;
