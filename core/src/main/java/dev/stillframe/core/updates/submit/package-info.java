/** An update's way from the node that took it to its group's leader, and the reply's way back. */
package dev.stillframe.core.updates.submit;
