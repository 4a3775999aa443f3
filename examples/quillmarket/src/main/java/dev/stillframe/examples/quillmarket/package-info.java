/**
 * A marketplace of forty services, specified in {@code CONTRACT.md}. Start reading at {@link
 * dev.stillframe.examples.quillmarket.Storefront}. Nothing here caches, batches or copies: that is the platform's job.
 */
package dev.stillframe.examples.quillmarket;
