/**
 * How a leader gets the rows of other groups for its atomic updates, and lends its own.
 *
 * <p>An atomic update runs whole in one block of the group where it begins, on rows that the others have lent to that group. So there is
 * nothing to prepare or to undo, and any number of updates share one loan. These rules make that safe:
 *
 * <ol>
 *   <li>A grant leaves its lender as a reply would, once its block is certified and its stamp is stored.
 *   <li>A loan is used only by the leader that asked for it, at later stamps than its own, and never after that leader has let go of it.
 *   <li>A loan is given back by a block, and the lender hears of it once that block is certified. Any leader gives back what it does not hold.
 *   <li>The lender takes the row at a later stamp than that, and the borrower forgets its amendment at a later one still.
 * </ol>
 *
 * <p>Where updates want the same row the older goes first, and a younger one gives up what it holds. So none deadlocks or starves.
 */
package dev.stillframe.core.updates.loan;
