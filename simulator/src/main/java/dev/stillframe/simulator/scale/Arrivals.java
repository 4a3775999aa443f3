package dev.stillframe.simulator.scale;

import dev.stillframe.simulator.Timeline;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/** Calls that come at random, whatever became of the earlier ones, until their rate a second is zero. */
public record Arrivals(Timeline timeline, RandomGenerator random, DoubleSupplier rate, Runnable call) {
    public void start() {
        double perSecond = rate.getAsDouble();
        if (perSecond > 0) {
            timeline.after(Math.round(random.nextExponential() * 1e6 / perSecond), () -> {
                call.run();
                start();
            });
        }
    }
}
