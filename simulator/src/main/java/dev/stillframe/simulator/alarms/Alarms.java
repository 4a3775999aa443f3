package dev.stillframe.simulator.alarms;

import dev.stillframe.api.Application;

/** The application with which the simulator checks messages and timers. */
@Application(
        name = "alarms",
        services = {Desk.class, Bell.class})
public final class Alarms {
    private Alarms() {}
}
