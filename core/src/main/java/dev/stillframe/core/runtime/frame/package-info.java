/** Frames: what each group has sealed, which frame a read takes, when a reply is released, and tokens. */
package dev.stillframe.core.runtime.frame;
