/** Applications with the less usual kinds of index. */
package dev.stillframe.simulator.contacts;
