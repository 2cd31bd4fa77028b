package io.cutline.net.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Each connection is an open file, and a replica that cannot open one fails. So ports take only shares of the limit. */
public final class OpenFiles {
    /** The most that this process may have. */
    public static final long LIMIT =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                            && unix.getMaxFileDescriptorCount() > 0
                    ? unix.getMaxFileDescriptorCount()
                    : Integer.MAX_VALUE;

    private OpenFiles() {}
}
