package io.cutline.server.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * The node's part in using the JVM's ahead-of-time cache. The cache holds profiles and no machine code. With the launcher's flags,
 * the JVM compiles a class's profiled methods when the class is initialised, and for the engine that would be the first query.
 */
final class AotCache {
    private static final String OWN_JARS = "cutline-";
    private static final String CLASS = ".class";

    private AotCache() {}

    /**
     * If the JVM was given a cache, initialises all of Cutline's classes. Call it before there are other threads: two that
     * initialise classes in different orders can deadlock.
     */
    static void startCompiling() throws IOException {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (jvm.getVMOption("AOTCache").getValue().isEmpty()) {
            return;
        }
        for (String jar : List.of(System.getProperty("java.class.path").split(File.pathSeparator))) {
            if (Path.of(jar).getFileName().toString().startsWith(OWN_JARS)) {
                try (JarFile file = new JarFile(jar)) {
                    file.stream()
                            .map(JarEntry::getName)
                            .filter(name -> name.endsWith(CLASS))
                            .forEach(AotCache::initialise);
                }
            }
        }
    }

    private static void initialise(String entry) {
        try {
            Class.forName(entry.substring(0, entry.length() - CLASS.length()).replace('/', '.'));
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }
}
