/** All that a replica needs from the outside world. The server supplies the real thing, the simulator a model. */
package dev.stillframe.core.runtime.host;
