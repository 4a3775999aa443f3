package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.reads.read.Intake;
import dev.stillframe.core.reads.read.Lane;
import dev.stillframe.core.reads.read.LaneThread;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import java.util.function.Consumer;
import java.util.function.Function;

/** One more lane of a simulated node, which takes a turn only when the test says so. */
final class DrivenLane implements LaneThread {
    private final Intake intake;
    private Lane lane;

    DrivenLane(Function<Function<Lane, LaneThread>, Intake> opener) {
        intake = opener.apply(opened -> {
            lane = opened;
            return this;
        });
    }

    void read(String service, String method, int argument, Consumer<Response> done) {
        intake.submit(Request.read(service, method, Integer.toString(argument).getBytes(UTF_8), null), done);
    }

    void turn() {
        var _ = lane.turn();
    }

    @Override
    public void start() {}

    @Override
    public void wake() {}

    @Override
    public long cpuMicros() {
        return 0;
    }

    @Override
    public void abandon() {}
}
