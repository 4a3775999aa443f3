/** Certification: followers report their digests, and the leader tells them which height a majority agrees on. */
package dev.stillframe.core.group.certify;
