/**
 * End users: the checks of their tokens, their issuers' public keys, and their limits. Lanes share all of it, and wait for none of it.
 * The rest of the cluster sees only the caller that comes out.
 */
package dev.stillframe.server.users;
