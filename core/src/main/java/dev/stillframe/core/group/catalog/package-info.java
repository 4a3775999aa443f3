/** Which applications a group runs at a height, and where their shards live. */
package dev.stillframe.core.group.catalog;
