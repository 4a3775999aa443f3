/**
 * Runs a method once for each row of a table. Each step is an ordinary update of one shard, which stores its writes together with how
 * far it has come. So whoever sends the steps keeps nothing, and may stop, repeat itself or have a rival.
 */
package dev.stillframe.core.across.backfill;
