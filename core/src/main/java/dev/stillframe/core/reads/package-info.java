/** A read's way. Start at {@code read}, which runs a {@code chain} on the rows of the {@code store}. */
package dev.stillframe.core.reads;
