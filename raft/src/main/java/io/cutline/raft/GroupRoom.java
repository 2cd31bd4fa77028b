package io.cutline.raft;

import io.cutline.core.settings.NodeSetting;
import io.cutline.net.transport.OpenFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;

/**
 * What a node has of the things that each replica of a group takes, however idle it is. Groups may have half of each.
 *
 * @param heapBytes also the limit on direct buffers, where each log has its own
 * @param maps of memory, of which each thread takes two
 */
public record GroupRoom(long cores, long heapBytes, long threads, long maps, long files) {
    private static final int GROUPS_THAT_FILL_A_CORE = 400;
    private static final int THREADS_PER_GROUP = 10;
    private static final int FILES_PER_GROUP = 3;

    public static GroupRoom ofThisProcess() {
        return new GroupRoom(
                NodeSetting.CORES.count(),
                Runtime.getRuntime().maxMemory(),
                Math.min(limitIn("/proc/sys/kernel/pid_max"), limitIn("/sys/fs/cgroup/pids.max")),
                limitIn("/proc/sys/vm/max_map_count"),
                // Clients may have the other half.
                OpenFiles.LIMIT / 2);
    }

    public int mostGroups() {
        long fill = LongStream.of(
                        cores * GROUPS_THAT_FILL_A_CORE,
                        heapBytes / EntryChunk.MAX_BYTES,
                        threads / THREADS_PER_GROUP,
                        maps / (2 * THREADS_PER_GROUP),
                        files / FILES_PER_GROUP)
                .min()
                .orElseThrow();
        return Math.clamp(fill / 2, 1, Integer.MAX_VALUE);
    }

    /** There is none if the system lacks the file, or that says "max". */
    private static long limitIn(String file) {
        try {
            return Long.parseLong(String.join("", Files.readAllLines(Path.of(file))));
        } catch (IOException | NumberFormatException _) {
            return Long.MAX_VALUE;
        }
    }
}
