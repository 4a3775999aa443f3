package dev.stillframe.core.reads.chain;

import dev.stillframe.core.group.run.Budget;

/**
 * The conditions under which a chain runs.
 *
 * @param deadlineAt on this node's monotonic clock
 * @param budget what is left, which the chain draws on, perhaps together with others
 */
public record Terms(long frame, long deadlineAt, Trail trail, Budget budget) {}
