/**
 * Keeps a group whose disks are old copies from serving. No replica can tell such a disk from its own after a restart, so other
 * groups remember how far the group has come.
 *
 * <p><b>The rule.</b> A group in which a majority has restarted elects no leader until most of its {@link dev.stillframe.core.base.cluster.Witnesses} have told it
 * the last seal that they know of it, and its best log reaches that seal, or until an operator consents.
 * It also waits until every group on the same volumes has said the same of itself. Silence clears no group.
 *
 * <p>A witness's group owns the only durable state, which is one row of {@link WitnessedSeals}. A seal is stored only once it is
 * certified, so a crash can leave the row behind the truth, but never ahead of it. The answers are in the memory of the replica that
 * asked, and it asks again after a crash. The waiting group appends nothing to its logs, so the right disks can still return.
 */
package dev.stillframe.core.across.witness;
