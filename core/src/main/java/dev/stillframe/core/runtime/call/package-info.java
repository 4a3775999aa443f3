/** A client's call and its answer, as the core sees them once HTTP is stripped away. */
package dev.stillframe.core.runtime.call;
