/** Times each stage of the work on one thread of this process, with no cluster, and sets it beside the hardware's limit. */
package dev.stillframe.bench.stages;
