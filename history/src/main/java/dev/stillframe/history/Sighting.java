package dev.stillframe.history;

/**
 * What a client had for one watch after an event, which may have been only a heartbeat.
 *
 * @param answer the last that it was sent, as a read that ended with the event
 * @param frame the event's
 * @param fresh from the event, for as long as it said that its frame is within the staleness limit
 */
public record Sighting(Operation answer, long frame, Span fresh) {}
