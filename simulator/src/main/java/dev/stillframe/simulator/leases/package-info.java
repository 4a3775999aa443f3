/** The application whose rows expire, and whose table has a limit, in random runs. */
package dev.stillframe.simulator.leases;
