package io.cutline.server.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Gets Cutline's classes ready when a node starts. That matters most with the JVM's ahead-of-time cache, which holds profiles and no
 * machine code: the JVM compiles a class's profiled methods when the class is initialised, which for the engine would be the first query.
 */
final class ClassPreloader {
    private static final String OWN_JARS = "cutline-";
    private static final String CLASS = ".class";

    private ClassPreloader() {}

    /**
     * If the JVM was given a cache, initialises all of Cutline's classes. Call it before there are other threads: two that
     * initialise classes in different orders can deadlock. Without a cache, and given a core to spare, it only loads and verifies
     * them, in the background, which the first queries would otherwise wait for.
     */
    static void run() throws IOException {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        List<String> names = classNames();
        if (!jvm.getVMOption("AOTCache").getValue().isEmpty()) {
            names.forEach(name -> load(name, true));
        } else if (Runtime.getRuntime().availableProcessors() > 1) {
            // Asking for a class's constructors links it.
            Thread.ofPlatform()
                    .name("load-classes")
                    .daemon()
                    .start(() -> names.forEach(name -> {
                        var _ = load(name, false).getDeclaredConstructors();
                    }));
        }
    }

    private static List<String> classNames() throws IOException {
        List<String> names = new ArrayList<>();
        for (String jar : List.of(System.getProperty("java.class.path").split(File.pathSeparator))) {
            if (Path.of(jar).getFileName().toString().startsWith(OWN_JARS)) {
                try (JarFile file = new JarFile(jar)) {
                    file.stream()
                            .map(JarEntry::getName)
                            .filter(entry -> entry.endsWith(CLASS))
                            .map(entry -> entry.substring(0, entry.length() - CLASS.length()))
                            .forEach(path -> names.add(path.replace('/', '.')));
                }
            }
        }
        return names;
    }

    private static Class<?> load(String name, boolean initialise) {
        try {
            return Class.forName(name, initialise, ClassPreloader.class.getClassLoader());
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }
}
