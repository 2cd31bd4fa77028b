package io.cutline.server;

import io.cutline.core.wire.WireLevel;
import io.cutline.net.transport.NettyTransport;
import picocli.CommandLine;

/** Which build this is, for {@code --version} and {@code GET /}. */
public final class Build implements CommandLine.IVersionProvider {
    public static final String VERSION = "0.1.0";

    /** The launcher notes it when it compiles, and passes it on. It ends in {@code -dirty} if the sources had been changed. */
    public static String commit() {
        String commit = System.getProperty("cutline_commit", "");
        return commit.isEmpty() ? "unknown" : commit;
    }

    @Override
    public String[] getVersion() {
        return new String[] {
            "Cutline %s, commit %s".formatted(VERSION, commit()),
            "wire version %d, format version %d, wire levels %d to %d"
                    .formatted(NettyTransport.WIRE_VERSION, WireLevel.NEWEST, WireLevel.LEAST_SHARED, WireLevel.NEWEST)
        };
    }
}
