/**
 * Blocks. Running a block's commands is a pure function of them and the previous state: no clock, no setting and no other
 * group has a say, so another replica can reproduce it. The log holds the outcome, which is applied without running anything.
 */
package dev.stillframe.core.updates.block;
