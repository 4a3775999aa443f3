/**
 * Opens what earlier releases stored, so that no other package has to. {@link CommandLog} replays the logs of release 0.1.0, and
 * {@link Conversion} brings a group's state to today's form, once, before the group takes any work. Only a starting replica uses
 * this package. A restored group starts on its backup's state, and so goes the same way.
 */
package dev.stillframe.core.legacy;
