/** Versions of one application, between which runs deploy and roll back. The second stores more in every record. */
package dev.stillframe.simulator.wallets;
