/**
 * A small social feed that fans out when it is read.
 *
 * <p>A post is stored once, with its author. A timeline asks each author whom the reader follows for their latest posts,
 * all at one frame, so nothing has to be copied to followers or taken back. The caller is a web server that has
 * authenticated the user whom it names.
 */
package dev.stillframe.examples.feed;
