/** Members with credits and unique names write drafts in shared folders. Every rule here spans shards, and an atomic update keeps it. */
package dev.stillframe.examples.studio;
