/** What everything else is made of: the byte encoding, and the shape and limits of a cluster. */
package dev.stillframe.core.base;
