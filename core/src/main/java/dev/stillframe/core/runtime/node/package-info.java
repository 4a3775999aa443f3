/** What every protocol of one replica shares. */
package dev.stillframe.core.runtime.node;
