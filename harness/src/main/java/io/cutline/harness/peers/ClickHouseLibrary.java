package io.cutline.harness.peers;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** ClickHouse's engine in this process, through the C interface of chDB. It opens no port. Thread-safe. */
@SuppressWarnings("restricted")
final class ClickHouseLibrary {
    private static final int LONGEST_ERROR = 1 << 20;

    private static final String CONFIG = """
            <clickhouse>
              <send_crash_reports><enabled>false</enabled></send_crash_reports>
              <uncompressed_cache_size>4000000000</uncompressed_cache_size>
              <merge_tree>
                <old_parts_lifetime>1</old_parts_lifetime>
                <cleanup_delay_period>2</cleanup_delay_period>
                <max_cleanup_delay_period>4</max_cleanup_delay_period>
                <cleanup_delay_period_random_add>0</cleanup_delay_period_random_add>
              </merge_tree>
            </clickhouse>""";

    private final Map<String, MethodHandle> functions;
    private final List<String> arguments;

    ClickHouseLibrary(Path library, Path folder) throws IOException {
        SymbolLookup symbols = SymbolLookup.libraryLookup(library, Arena.global());
        functions = Map.of(
                        "connect", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS),
                        "query", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS),
                        "result_error", FunctionDescriptor.of(ADDRESS, ADDRESS),
                        "result_buffer", FunctionDescriptor.of(ADDRESS, ADDRESS),
                        "result_length", FunctionDescriptor.of(JAVA_LONG, ADDRESS),
                        "destroy_query_result", FunctionDescriptor.ofVoid(ADDRESS),
                        "close_conn", FunctionDescriptor.ofVoid(ADDRESS),
                        "set_signal_handlers_enabled", FunctionDescriptor.ofVoid(JAVA_INT))
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        each -> Linker.nativeLinker()
                                .downcallHandle(symbols.findOrThrow("chdb_" + each.getKey()), each.getValue())));
        Path config = Files.writeString(folder.resolve("config.xml"), CONFIG);
        arguments = List.of("clickhouse", "--path=" + folder, "--config-file=" + config);
        // The JVM needs its own.
        call("set_signal_handlers_enabled", 0);
    }

    Session connect() {
        MemorySegment argv = Arena.global().allocate(ADDRESS, arguments.size());
        for (int i = 0; i < arguments.size(); i++) {
            argv.setAtIndex(ADDRESS, i, Arena.global().allocateFrom(arguments.get(i)));
        }
        var handle = (MemorySegment) call("connect", arguments.size(), argv);
        if (handle.address() == 0) {
            throw new IllegalStateException("ClickHouse did not start with " + arguments);
        }
        return new Session() {
            @Override
            public int run(String sql, List<List<String>> rows) {
                return read(query(handle.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0), sql), rows);
            }

            @Override
            public void close() {
                call("close_conn", handle);
            }
        };
    }

    private byte[] query(MemorySegment connection, String sql) {
        try (Arena arena = Arena.ofConfined()) {
            Object result = call("query", connection, arena.allocateFrom(sql), arena.allocateFrom("TSVRaw"));
            try {
                var error = (MemorySegment) call("result_error", result);
                if (error.address() != 0) {
                    throw new IllegalStateException(
                            sql + ": " + error.reinterpret(LONGEST_ERROR).getString(0));
                }
                long length = (long) call("result_length", result);
                return ((MemorySegment) call("result_buffer", result))
                        .reinterpret(length)
                        .toArray(JAVA_BYTE);
            } finally {
                call("destroy_query_result", result);
            }
        }
    }

    private static int read(byte[] text, List<List<String>> rows) {
        if (rows != null) {
            new String(text, StandardCharsets.UTF_8)
                    .lines()
                    .forEach(line -> rows.add(List.of(line.replace("\\N", "").split("\t", -1))));
        }
        int count = 0;
        for (byte each : text) {
            count += each == '\n' ? 1 : 0;
        }
        return count;
    }

    private Object call(String function, Object... args) {
        try {
            return functions.get(function).invokeWithArguments(args);
        } catch (Throwable e) {
            throw new IllegalStateException("chdb_" + function + " failed", e);
        }
    }
}
