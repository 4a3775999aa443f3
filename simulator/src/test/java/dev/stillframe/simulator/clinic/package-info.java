/** An application whose rows only an admin changes. */
package dev.stillframe.simulator.clinic;
