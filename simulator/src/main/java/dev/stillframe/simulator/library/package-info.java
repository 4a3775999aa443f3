/** An application with indexes, in three editions. */
package dev.stillframe.simulator.library;
