package dev.stillframe.core.runtime.host;

import java.util.function.Consumer;

/** Makes HTTP requests to the operator's endpoints. Only this ever sees a secret's value. */
public interface OutsideWorld {
    OutsideWorld NONE = new OutsideWorld() {
        @Override
        public void send(OutsideRequest request, Consumer<OutsideReply> done) {
            done.accept(new OutsideReply.Unsent("this host makes no outside calls"));
        }

        @Override
        public boolean lacksSecret(String name) {
            return false;
        }
    };

    /** Tries once, and calls back once on the replica's thread, by the request's timeout. */
    void send(OutsideRequest request, Consumer<OutsideReply> done);

    boolean lacksSecret(String name);
}
