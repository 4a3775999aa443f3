/** Which thread may touch a piece of state, and what ends a thread's job. */
package dev.stillframe.core.base.thread;
