/**
 * The threads that serve clients. Each lane has its own connections and its own intake, and takes a read from socket to
 * socket with no hand-over. A thread that service code keeps is replaced, and its lane goes on.
 */
package dev.stillframe.server.lane;
