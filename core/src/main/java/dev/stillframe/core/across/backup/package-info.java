/** A backup is every group's state at one frame. This package gives such states out, and starts new groups from them. */
package dev.stillframe.core.across.backup;
