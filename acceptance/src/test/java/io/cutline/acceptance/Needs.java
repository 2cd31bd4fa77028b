package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** What a test needs of the machine. */
public final class Needs {
    private Needs() {}

    /** Without it the test is skipped, except in CI, where it fails. */
    public static void needs(boolean present, String what) {
        if ("true".equals(System.getenv("CI"))) {
            assertThat(present).as("this test needs " + what).isTrue();
        }
        assumeTrue(present, "this test needs " + what);
    }
}
