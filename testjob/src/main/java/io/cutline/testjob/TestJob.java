package io.cutline.testjob;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * {@code TestJob RESULTS PART PARTS CLASS...} runs those classes, prints each failure, and writes a line to RESULTS for each outcome.
 * A line has three fields between tabs: {@code passed}, {@code failed} or {@code skipped}, the test, and the reason; or {@code seconds},
 * a class, and how long it took. The file appears only if the job ran to its end.
 */
public final class TestJob implements TestExecutionListener {
    private final List<String> lines = new CopyOnWriteArrayList<>();
    private final Map<TestIdentifier, Long> beganNanos = new ConcurrentHashMap<>();

    private TestJob() {}

    public static void main(String[] args) throws IOException {
        List<String> classes = List.of(args).subList(3, args.length);
        Files.write(Path.of(args[0]), run(Integer.parseInt(args[1]), Integer.parseInt(args[2]), classes));
        // A test may have left threads behind.
        System.exit(0);
    }

    static List<String> run(int part, int parts, List<String> classes) {
        TestJob job = new TestJob();
        var request = LauncherDiscoveryRequestBuilder.request()
                .selectors(classes.stream().map(DiscoverySelectors::selectClass).toList())
                .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
                .configurationParameter("junit.jupiter.extensions.autodetection.include", PartCondition.class.getName())
                .configurationParameter(PartCondition.PART, Integer.toString(part))
                .configurationParameter(PartCondition.PARTS, Integer.toString(parts))
                .build();
        LauncherFactory.create().execute(request, job);
        return job.lines;
    }

    @Override
    public void executionStarted(TestIdentifier test) {
        beganNanos.put(test, System.nanoTime());
    }

    @Override
    public void executionSkipped(TestIdentifier test, String reason) {
        if (!reason.equals(PartCondition.IN_ANOTHER_PART)) {
            note("skipped", nameOf(test), reason);
        }
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        String reason = result.getThrowable().map(Throwable::toString).orElse("");
        switch (result.getStatus()) {
            case SUCCESSFUL -> {
                if (test.isTest()) {
                    note("passed", nameOf(test), "");
                }
            }
            case ABORTED -> note("skipped", nameOf(test), reason);
            case FAILED -> {
                note("failed", nameOf(test), reason);
                System.out.println("FAILED " + nameOf(test));
                result.getThrowable().ifPresent(cause -> cause.printStackTrace(System.out));
            }
        }
        double seconds = (System.nanoTime() - beganNanos.remove(test)) / 1e9;
        if (test.getSource().orElse(null) instanceof ClassSource source) {
            note("seconds", source.getClassName(), Double.toString(seconds));
        }
    }

    private static String nameOf(TestIdentifier test) {
        return test.getUniqueId().replaceFirst("^\\[engine:[^]]*]/", "").replaceAll("\\[[a-z-]+:|]", "");
    }

    private void note(String outcome, String test, String reason) {
        lines.add(outcome + "\t" + test + "\t" + reason.replaceAll("\\s+", " "));
    }
}
