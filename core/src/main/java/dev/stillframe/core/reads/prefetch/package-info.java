/**
 * Learns which rows a method's calls will read, with no hints. It watches a few calls, finds the fields of the argument and
 * of earlier rows that each key was equal to, and from then on works those keys out before the code does. It runs no service
 * code, and a wrong guess costs only time.
 */
package dev.stillframe.core.reads.prefetch;
