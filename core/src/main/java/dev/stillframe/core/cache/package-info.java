/** Bytes that a node keeps for reuse, in a bounded space that the collector need not walk. */
package dev.stillframe.core.cache;
