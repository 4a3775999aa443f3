/** What an operator wishes of the cluster's nodes, and the row that says how far that has come. See journal/controller.md. */
package dev.stillframe.core.across.change;
