package dev.stillframe.core.codec;

/** A thread that carries its own {@link HeapAccount}s. Codecs report every object, and a thread-local costs more than making one. */
public abstract class AccountedThread extends Thread {
    private static final ThreadLocal<HeapAccount.OfThread> OTHERS = ThreadLocal.withInitial(HeapAccount.OfThread::new);

    private final HeapAccount.OfThread accounts = new HeapAccount.OfThread();

    protected AccountedThread(String name, Runnable work, long stackBytes) {
        super(null, work, name, stackBytes);
    }

    /** Those of the calling thread, of whatever class that is. */
    static HeapAccount.OfThread accounts() {
        return Thread.currentThread() instanceof AccountedThread own ? own.accounts : OTHERS.get();
    }
}
