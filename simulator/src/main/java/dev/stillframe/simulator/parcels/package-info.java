/** An application whose messages are followed while groups go back to old disks. */
package dev.stillframe.simulator.parcels;
