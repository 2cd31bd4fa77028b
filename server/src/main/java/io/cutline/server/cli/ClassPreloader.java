package io.cutline.server.cli;

import com.google.common.collect.Lists;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;

/**
 * Gets Cutline's classes ready when a node starts. That matters most with the JVM's ahead-of-time cache, which holds profiles and no
 * machine code: the JVM compiles a class's profiled methods when the class is initialised, which for the engine would be the first query.
 */
final class ClassPreloader {
    private static final String OWN_JARS = "cutline-";
    private static final String CLASS = ".class";
    private static final int CLASSES_PER_STEP = 50;
    private static final int SHORT_QUEUE = 500;
    private static final Duration MOST_PACING = Duration.ofSeconds(5);

    /** About the least that compiling a method takes. */
    private static final long NANOS_PER_METHOD = 50_000;

    private ClassPreloader() {}

    /**
     * If the JVM compiles in that way, initialises all of Cutline's classes. Call it before there are other threads: two that
     * initialise classes in different orders can deadlock. Without a cache, and given a core to spare, it only loads and verifies
     * them, in the background, which the first queries would otherwise wait for.
     */
    static void run() throws IOException {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (ManagementFactory.getRuntimeMXBean().getInputArguments().contains("-XX:+AOTCompileEagerly")) {
            pace(classNames(), name -> load(name, true), ClassPreloader::queuedMethods, MOST_PACING);
        } else if (jvm.getVMOption("AOTCache").getValue().isEmpty()
                && Runtime.getRuntime().availableProcessors() > 1) {
            List<String> names = classNames();
            // Asking for a class's constructors links it.
            Thread.ofPlatform()
                    .name("load-classes")
                    .daemon()
                    .start(() -> names.forEach(name -> {
                        var _ = load(name, false).getDeclaredConstructors();
                    }));
        }
    }

    /**
     * Initialises classes no faster than the JVM's quick compiler takes their methods, until the time is up. That compiler reads
     * its whole queue for each method, so it never catches up with ten thousand on a busy node, and hot code stays interpreted.
     */
    static void pace(List<String> names, Consumer<String> initialise, LongSupplier queuedMethods, Duration most) {
        long endNanos = System.nanoTime() + most.toNanos();
        for (List<String> step : Lists.partition(names, CLASSES_PER_STEP)) {
            while (System.nanoTime() - endNanos < 0) {
                long queued = queuedMethods.getAsLong();
                if (queued <= SHORT_QUEUE) {
                    break;
                }
                LockSupport.parkNanos(queued * NANOS_PER_METHOD);
            }
            step.forEach(initialise);
        }
    }

    /** Roughly how many wait for the quick compiler, or none if the JVM does not say. */
    private static long queuedMethods() {
        try {
            ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
            return ManagementFactory.getPlatformMBeanServer()
                    .invoke(commands, "compilerQueue", null, null)
                    .toString()
                    .lines()
                    .dropWhile(line -> !line.startsWith("C1 compile queue"))
                    .takeWhile(line -> !line.startsWith("C2 compile queue"))
                    .count();
        } catch (JMException | JMRuntimeException _) {
            return 0;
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
