/** What travels between nodes: tagged messages, gathered into one batch for each peer in each turn. */
package dev.stillframe.core.runtime.link;
