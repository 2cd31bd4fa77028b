package io.cutline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CodeCacheTest {
    @Test
    void itActsOnceTheCacheHoldsThatShare() throws InterruptedException {
        CountDownLatch acted = new CountDownLatch(1);
        CodeCache.whenFullerThan(1, acted::countDown);
        assertThat(acted.getCount()).isOne();

        CodeCache.whenFullerThan(1e-5, () -> {});
        assertThat(acted.await(1, TimeUnit.MINUTES)).isTrue();
    }
}
