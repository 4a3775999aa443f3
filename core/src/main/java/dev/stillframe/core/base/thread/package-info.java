/** Which thread may touch a piece of state. */
package dev.stillframe.core.base.thread;
