/** An update's way: {@code submit} takes it to a leader, and {@code propose} runs it into a {@code block}. */
package dev.stillframe.core.updates;
