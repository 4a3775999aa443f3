/**
 * What groups store about the rows that they lend each other for atomic updates. At any frame, a row's value is its
 * {@link dev.stillframe.core.group.lent.Amendment} in the borrower's state if it is lent and has one, and otherwise its owner's.
 */
package dev.stillframe.core.group.lent;
