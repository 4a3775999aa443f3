package dev.stillframe.simulator.diaries;

import dev.stillframe.api.Application;

@Application(name = "diaries", services = Diary.class)
public final class Diaries {
    private Diaries() {}
}
