/** Messages between services: committed with the sender's state, and carried to the receiver's leader until it has them. */
package dev.stillframe.core.across.message;
