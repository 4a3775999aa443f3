/** The application that random runs reshard, since {@code probe} names its shards by number. */
package dev.stillframe.simulator.tallies;
