/** A leader's work on outside calls: it tries them, gives their outcomes to their callbacks, and obeys operators. */
package dev.stillframe.core.updates.outside;
