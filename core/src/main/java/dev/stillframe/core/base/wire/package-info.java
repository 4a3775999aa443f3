/** The byte encoding under every link message and stored format: varints, big-endian longs and counted bytes. */
package dev.stillframe.core.base.wire;
