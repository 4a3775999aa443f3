package dev.stillframe.core.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FallibleDiskTest {
    private final List<String> lingered = new ArrayList<>();
    private final FallibleDisk disk = new FallibleDisk() {
        @Override
        protected Disk disk() {
            return watched(Disk.class);
        }

        @Override
        protected void beforeSync(boolean ofFile) {}
    };

    @Test
    void looksAtSizesAndClosingsAreSeenToLinger() throws IOException {
        var _ = disk.capacityBytes();
        var _ = disk.fileBytes();
        DiskFile file = disk.open("file");
        var _ = file.size();
        file.closeWhenUnreachable();
        file.close();

        assertThat(lingered)
                .containsExactly("capacityBytes", "fileBytes", "open", "size", "closeWhenUnreachable", "close");
        assertThat(lingers()).isFalse();
    }

    private boolean lingers() {
        var _ = disk.hasLingeringCall();
        return disk.hasLingeringCall();
    }

    /** Notes each of its calls that is seen to linger while it is under way. */
    private <T> T watched(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> {
            if (lingers()) {
                lingered.add(method.getName());
            }
            return method.getReturnType() == DiskFile.class ? watched(DiskFile.class) : (Object) 0L;
        }));
    }
}
