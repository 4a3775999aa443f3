/**
 * Service code runs on a worker, under a limit of processor time that needs no list of what can be slow. A run that passes
 * it is given up, and its call is not run again for a while, here or by the next leader.
 */
package dev.stillframe.core.group.work;
