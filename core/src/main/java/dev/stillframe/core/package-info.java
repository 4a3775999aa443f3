/**
 * The protocols, with no I/O, threads or clocks. From the bottom up, each part sees only those before it:
 *
 * <ol>
 *   <li>{@code base}: bytes, and the shape of a cluster.
 *   <li>{@code codec}, {@code sandbox} and {@code app}: an application's values and code.
 *   <li>{@code runtime}: what every node has.
 *   <li>{@code group}: one group's state, and how its replicas agree on it.
 *   <li>{@code across}: what groups pass to each other.
 *   <li>{@code reads}, and then {@code updates}: the two ways of a call.
 *   <li>{@code replica}, which wires them together.
 * </ol>
 *
 * <p>The three packages for service code must keep their names. A service can store the name of a class that it is
 * handed, and an old log or proof has to give the same bytes when it is run again.
 */
package dev.stillframe.core;
