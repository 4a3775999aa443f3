/**
 * How a leader fills blocks. It runs each update on the very state that its block will be applied to, so a try that is
 * refused, conflicts or still waits for its reads never enters the log.
 */
package dev.stillframe.core.updates.propose;
