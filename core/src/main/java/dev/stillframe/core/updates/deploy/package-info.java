/** A leader's jobs for deployments and drops, and the checks that a release must pass before its group runs it. */
package dev.stillframe.core.updates.deploy;
