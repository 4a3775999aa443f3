/** What every node has, with a vote or without: its host, time, frames, links, calls and counters. */
package dev.stillframe.core.runtime;
