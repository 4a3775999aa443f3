/** The application that end users call in random runs. */
package dev.stillframe.simulator.diaries;
