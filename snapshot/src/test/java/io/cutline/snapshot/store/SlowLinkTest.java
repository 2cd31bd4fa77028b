package io.cutline.snapshot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.IOFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.SdkHttpClient;

class SlowLinkTest {
    private static final Duration NO_LIMIT = Duration.ofHours(1);

    /** More than sockets hold. */
    private static final int BYTES = 32 << 20;

    private static int write(BlobStore store) throws IOException {
        store.write("data/a", new byte[BYTES], BYTES);
        return BYTES;
    }

    private static int read(BlobStore store) throws IOException {
        return store.read("data/a", InputStream::readAllBytes).orElseThrow().length;
    }

    private static int move(boolean writes, Duration stepLimit, Runnable onProgress, HttpHandler server)
            throws IOException {
        IOFunction<BlobStore, Integer> call = writes ? SlowLinkTest::write : SlowLinkTest::read;
        try (SdkHttpClient http = S3Store.http(stepLimit)) {
            return ScopedValue.where(BlobStore.ON_PROGRESS, onProgress)
                    .call(() -> S3ListingTest.against(server, settings -> new S3Store(settings, http), call));
        }
    }

    private static HttpHandler pausingAfterAStep(Runnable pause) {
        return exchange -> {
            try (exchange) {
                if (exchange.getRequestMethod().equals("PUT")) {
                    exchange.getRequestBody().readNBytes(WatchedHttp.STEP_BYTES);
                    pause.run();
                    exchange.getRequestBody().readAllBytes();
                    exchange.sendResponseHeaders(200, -1);
                } else {
                    exchange.sendResponseHeaders(200, BYTES);
                    exchange.getResponseBody().write(new byte[WatchedHttp.STEP_BYTES]);
                    exchange.getResponseBody().flush();
                    pause.run();
                    exchange.getResponseBody().write(new byte[BYTES - WatchedHttp.STEP_BYTES]);
                }
            }
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void progressIsHeardOfBeforeABlobHasArrived(boolean writes) throws IOException {
        Semaphore steps = new Semaphore(0);
        HttpHandler server = pausingAfterAStep(steps::acquireUninterruptibly);
        assertThat(move(writes, NO_LIMIT, steps::release, server)).isEqualTo(BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCallThatIsNoLongerWantedEndsInTheMiddleOfItsBlob(boolean writes) {
        CountDownLatch ended = new CountDownLatch(1);
        AtomicInteger steps = new AtomicInteger();
        Runnable unwanted = () -> {
            steps.incrementAndGet();
            throw new CancellationException();
        };
        HttpHandler server = pausingAfterAStep(() -> Uninterruptibles.awaitUninterruptibly(ended));
        assertThatThrownBy(() -> move(writes, NO_LIMIT, unwanted, server)).isInstanceOf(CancellationException.class);
        ended.countDown();
        assertThat(steps).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCallThatStallsIsMadeAgain(boolean writes) throws IOException {
        CountDownLatch calls = new CountDownLatch(2);
        HttpHandler server = pausingAfterAStep(() -> {
            calls.countDown();
            Uninterruptibles.awaitUninterruptibly(calls);
        });
        assertThat(move(writes, Duration.ofSeconds(2), () -> {}, server)).isEqualTo(BYTES);
    }

    /** A stall of the machine can only cost one of the attempts. */
    @Test
    void aCallOutlastsItsLimitWhileItsBytesMove() throws IOException {
        int steps = 50;
        HttpHandler server = exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, (long) steps * WatchedHttp.STEP_BYTES);
                for (int step = 0; step < steps; step++) {
                    exchange.getResponseBody().write(new byte[WatchedHttp.STEP_BYTES]);
                    exchange.getResponseBody().flush();
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                }
            }
        };
        assertThat(move(false, Duration.ofSeconds(2), () -> {}, server)).isEqualTo(steps * WatchedHttp.STEP_BYTES);
    }
}
