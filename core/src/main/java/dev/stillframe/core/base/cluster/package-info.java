/** The shape of a cluster and its limits, as every node reads them from the cluster file, and the shares of a heap. */
package dev.stillframe.core.base.cluster;
