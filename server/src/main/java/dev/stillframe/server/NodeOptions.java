package dev.stillframe.server;

/**
 * What a node's command line says.
 *
 * @param storeBytes 0 for what suits the machine
 * @param linkDelayMicros what every arriving batch is held back by
 * @param trustOwnKeys the operator's word that the node's own disk or file has every revocation
 */
public record NodeOptions(boolean allowFaults, long storeBytes, long linkDelayMicros, boolean trustOwnKeys) {}
