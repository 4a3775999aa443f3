/** A replica's time: the monotonic clock, its timers, and the cluster clock that stamps come from. */
package dev.stillframe.core.runtime.time;
