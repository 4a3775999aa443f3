package dev.stillframe.server.http;

/** How many callers share a connection, as far as the most requests that it has lately had under way can tell. */
final class Callers {
    /** So few may well wait for each reply before they call again, and any delay would lower their rate. */
    private static final int FEW = 16;

    private static final int UPDATE_REMEMBERED_S = 2;

    private static final int BUSY_REQUESTS_PER_S = 500;

    private int most;
    private int requestsInSecond;
    private int secondsSinceUpdate = UPDATE_REMEMBERED_S;

    /** Hears of a request, which makes so many. */
    void heard(int underWay, boolean mayBeGathered) {
        requestsInSecond++;
        most = Math.max(most, underWay);
        secondsSinceUpdate = mayBeGathered ? secondsSinceUpdate : 0;
    }

    /** Ask this just before {@link #age}. */
    boolean areBusy() {
        return requestsInSecond >= BUSY_REQUESTS_PER_S;
    }

    /** Call this once a second. It forgets about as slowly as a pool closes its idle connections. */
    void age() {
        requestsInSecond = 0;
        most = most * 15 / 16;
        secondsSinceUpdate = Math.min(secondsSinceUpdate + 1, UPDATE_REMEMBERED_S);
    }

    /** None, unless they are many and only read. */
    int gatherable() {
        return most >= FEW && secondsSinceUpdate == UPDATE_REMEMBERED_S ? most : 0;
    }
}
