/** The controller, which takes the cluster from one epoch to the next until a wish is fulfilled. See journal/controller.md. */
package dev.stillframe.core.updates.control;
