/** What running a read and running an update have in common: arguments, budgets, calls and thrown errors. */
package dev.stillframe.core.group.run;
