/**
 * Which of a group's nodes has far worse links than the rest. It is soft state that says whom to prefer, and never what is
 * committed or in order, so being wrong costs time only.
 */
package dev.stillframe.core.runtime.health;
