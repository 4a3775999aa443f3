/**
 * Takes a node's disk from an earlier cluster version to this one, before the node runs. {@code Conversion} has the rule, and
 * {@code FileFormats} is the one place that knows how old files become new ones. The rows in them are the core's to convert.
 */
package dev.stillframe.server.conversion;
