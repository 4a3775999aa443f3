/** The HTTP of outside calls: secrets, signatures, the guard on customers' URLs, and the client. */
package dev.stillframe.server.outside;
