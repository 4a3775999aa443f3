/** An application that sends messages and timers between two sharded services, and keeps a record at both ends. */
package dev.stillframe.simulator.alarms;
