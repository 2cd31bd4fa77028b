package io.cutline.testjob;

import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.commons.annotation.Testable;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.engine.UniqueId;

/** Deals a class's tests, and each case of a parameterized one, in turn among several jobs. Each job skips those of the others. */
public final class PartCondition implements ExecutionCondition {
    static final String PART = "cutline.job.part";
    static final String PARTS = "cutline.job.parts";
    static final String IN_ANOTHER_PART = "another job runs this";

    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
        UniqueId.Segment last = UniqueId.parse(context.getUniqueId()).getLastSegment();
        boolean isMine = switch (last.getType()) {
            case "method", "test-factory" -> isMine(context, 0);
            case "test-template-invocation" ->
                isMine(context, Integer.parseInt(last.getValue().substring(1)) - 1);
            default -> true;
        };
        return isMine ? ConditionEvaluationResult.enabled(null) : ConditionEvaluationResult.disabled(IN_ANOTHER_PART);
    }

    private static boolean isMine(ExtensionContext context, int invocation) {
        int parts = context.getConfigurationParameter(PARTS, Integer::parseInt).orElse(1);
        int part = context.getConfigurationParameter(PART, Integer::parseInt).orElse(0);
        return parts == 1 || Math.floorMod(placeOfMethod(context) + invocation, parts) == part;
    }

    private static int placeOfMethod(ExtensionContext context) {
        List<String> tests = AnnotationSupport.findAnnotatedMethods(
                        context.getRequiredTestClass(), Testable.class, HierarchyTraversalMode.TOP_DOWN)
                .stream()
                .map(Method::toString)
                .sorted()
                .toList();
        return tests.indexOf(context.getRequiredTestMethod().toString());
    }
}
