/** Four releases of an application whose one table is followed: two that share rows, one that cannot, and one without it. */
package dev.stillframe.simulator.notes;
