/**
 * What every job of a leader works with: the block that is being built, and the attempts of one update. An update runs on the
 * very state that its block will be applied to, so a try that is refused, conflicts or still waits for its reads never enters
 * the log.
 */
package dev.stillframe.core.updates.lead;
