/** Measures watches of product pages beside a workload, against polling the same pages, and checks every answer of both. */
package dev.stillframe.bench.live;
