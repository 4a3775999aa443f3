package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.FallibleDisk;
import java.io.IOException;

/** Lets a number of changes through and then fails, so that a test can stop a job at any step. */
public final class FusedDisk extends FallibleDisk {
    public static final class Blown extends IOException {}

    private final Disk disk;
    private long stepsLeft = Long.MAX_VALUE;
    private long syncs;

    public FusedDisk(Disk disk) {
        this.disk = disk;
    }

    public void blowAfter(long steps) {
        stepsLeft = steps;
    }

    public long syncs() {
        return syncs;
    }

    @Override
    protected Disk disk() {
        return disk;
    }

    @Override
    protected void beforeChange() throws Blown {
        if (stepsLeft-- <= 0) {
            throw new Blown();
        }
    }

    @Override
    protected void beforeSync(boolean ofFile) throws Blown {
        beforeChange();
        syncs += ofFile ? 1 : 0;
    }
}
