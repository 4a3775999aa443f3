/**
 * Moves a shard from one group to another while it serves. The two leaders do it between them, and all that they must
 * remember is one row in each group, so whoever leads next goes on with it.
 *
 * <pre>
 * source                      target
 * LEAVING   -- offer   ->     ARRIVING    updates go on, and the source may still give up
 *           -- parcels ->
 * FROZEN    -- the last ->    CLAIMED     nobody changes the shard, and both may serve reads of it
 * PURGING   -- gone    ->     (no row)    reads go on to the target, and then it takes updates
 * </pre>
 *
 * Each step is stamped after the certified step that led to it. So every frame finds the shard in one group, or in two that
 * hold the same rows.
 */
package dev.stillframe.core.across.move;
