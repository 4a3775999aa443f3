/** How a leader fills blocks: it admits clients' updates, offers each block to its jobs, and passes the blocks on to the log. */
package dev.stillframe.core.updates.propose;
