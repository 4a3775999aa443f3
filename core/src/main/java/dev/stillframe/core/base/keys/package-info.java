/** The client keys that a cluster has granted and revoked, and how nodes and files that know different things come to agree. */
package dev.stillframe.core.base.keys;
