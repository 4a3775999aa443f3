/**
 * Before a block enters the log, another replica runs its updates and must come to the same digest. So whatever is in any
 * log was computed twice, and can be applied for ever after without being doubted.
 */
package dev.stillframe.core.updates.reproduce;
