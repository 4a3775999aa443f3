/** The application on which the simulator checks atomic updates. */
package dev.stillframe.simulator.ledgers;
