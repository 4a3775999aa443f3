/** A leader's jobs for messages and timers: handling them in order, firing them, and obeying the operator's commands. */
package dev.stillframe.core.updates.mail;
