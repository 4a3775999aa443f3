package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in rows that expire, lie on disk or find no room. */
final class RowBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "A renewed row expires",
                            "updates/mail/Expirer.java",
                            "writable && dueMicros <= cut.timerMicros()",
                            "writable"),
                    "ExpiryTest",
                    "aRowThatIsRenewedWhileItsDeleteIsUnderWayStays"),
            new ScriptedBug(
                    new PlantedBug(
                            "The rest of a long stretch of rows never expires",
                            "updates/mail/ExpiringTable.java",
                            "set(rest, UNREAD);",
                            "set(rest, RowExpiry.NEVER);"),
                    "ExpiryTest",
                    "eachRowGoesAfterItsOwnTimeAndOneWithNoTimeStays"));

    private RowBugs() {}
}
