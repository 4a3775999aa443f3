/**
 * An issue tracker for many organisations. Its lists are local indexes, its nightly digest follows each organisation's time zone, and it charges
 * cards by outside calls, with no worker of its own. It needs the endpoints {@code payments} and {@code mail}.
 */
package dev.stillframe.examples.tracker;
