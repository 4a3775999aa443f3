/** The application of the scenarios of atomic updates. */
package dev.stillframe.simulator.purses;
