/** What a replica counts. */
package dev.stillframe.core.runtime.metrics;
