package dev.stillframe.examples.tracker;

import dev.stillframe.api.Application;

@Application(
        name = "tracker",
        services = {Orgs.class, Issues.class, Billing.class})
public final class Tracker {
    private Tracker() {}
}
