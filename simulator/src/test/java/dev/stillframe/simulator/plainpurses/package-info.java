/** The version of the purses from before they had atomic updates. */
package dev.stillframe.simulator.plainpurses;
