package dev.stillframe.client;

import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicLong;

/** Passes an answer's body on, and notes when the last part of it came. */
record Arrival(BodySubscriber<String> body, AtomicLong heardNanos) implements BodySubscriber<String> {
    @Override
    public void onNext(List<ByteBuffer> part) {
        heardNanos.set(System.nanoTime());
        body.onNext(part);
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
        body.onSubscribe(subscription);
    }

    @Override
    public void onError(Throwable failure) {
        body.onError(failure);
    }

    @Override
    public void onComplete() {
        body.onComplete();
    }

    @Override
    public CompletionStage<String> getBody() {
        return body.getBody();
    }
}
