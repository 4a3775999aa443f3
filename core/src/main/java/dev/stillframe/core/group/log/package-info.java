/**
 * What a replica must remember for consensus: its entries and its vote. They are served from memory, written behind in
 * batches, and checked on recovery. The formats are in core/STORAGE.md.
 */
package dev.stillframe.core.group.log;
