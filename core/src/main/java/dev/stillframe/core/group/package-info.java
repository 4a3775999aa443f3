/** One group: its state and log, the code that it runs, and how its replicas agree on them. */
package dev.stillframe.core.group;
