/** What the client shares with the benchmark's generator of load. It is no part of the client's interface. */
package dev.stillframe.client.throttle;
