package io.cutline.snapshot.store;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import org.apache.lucene.util.IOSupplier;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/** Ends a call whose bytes have stopped moving. The SDK can only limit a call's whole time, which a slow link would pass. */
record WatchedHttp(SdkHttpClient inner, Duration stepLimit) implements SdkHttpClient {
    /** Fewer are no progress, so that a trickle cannot keep a call going. */
    static final int STEP_BYTES = 16 << 10;

    /** What has been sent may lie in buffers for a while, where it moves unseen. */
    static Duration afterSending(Duration stepLimit) {
        return stepLimit.multipliedBy(2);
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return new Call(inner, request, stepLimit);
    }

    @Override
    public void close() {
        inner.close();
    }

    private static final class Call implements ExecutableHttpRequest {
        private final ExecutableHttpRequest inner;
        private final Duration stepLimit;
        private final CountDownLatch ended = new CountDownLatch(1);
        private volatile long dueNanos;
        private volatile boolean stalled;

        Call(SdkHttpClient client, HttpExecuteRequest request, Duration stepLimit) {
            this.stepLimit = stepLimit;
            HttpExecuteRequest.Builder watched = HttpExecuteRequest.builder().request(request.httpRequest());
            request.contentStreamProvider()
                    .ifPresent(body ->
                            watched.contentStreamProvider(() -> new Steps(body.newStream(), afterSending(stepLimit))));
            inner = client.prepareRequest(watched.build());
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            allow(stepLimit);
            Thread.startVirtualThread(this::watch);
            boolean goesOn = false;
            try {
                HttpExecuteResponse reply = unlessStalled(inner::call);
                allow(stepLimit);
                goesOn = reply.responseBody().isPresent();
                return HttpExecuteResponse.builder()
                        .response(reply.httpResponse())
                        .responseBody(reply.responseBody().map(this::watched).orElse(null))
                        .build();
            } finally {
                if (!goesOn) {
                    ended.countDown();
                }
            }
        }

        private AbortableInputStream watched(AbortableInputStream body) {
            InputStream steps = new Steps(body, stepLimit) {
                @Override
                public void close() throws IOException {
                    try {
                        super.close();
                    } finally {
                        ended.countDown();
                    }
                }
            };
            return AbortableInputStream.create(steps, this);
        }

        @Override
        public void abort() {
            ended.countDown();
            inner.abort();
        }

        private void allow(Duration limit) {
            dueNanos = System.nanoTime() + limit.toNanos();
        }

        private void watch() {
            for (long left; (left = dueNanos - System.nanoTime()) > 0; ) {
                if (Uninterruptibles.awaitUninterruptibly(ended, Duration.ofNanos(left))) {
                    return;
                }
            }
            stalled = true;
            abort();
        }

        /** The SDK tries again after an IOException, and not after all that an abort can throw. */
        private <T> T unlessStalled(IOSupplier<T> work) throws IOException {
            try {
                return work.get();
            } catch (IOException | RuntimeException e) {
                if (stalled) {
                    throw new IOException("the call timed out, since its bytes had stopped moving");
                }
                throw e;
            }
        }

        private void report() {
            try {
                BlobStore.ON_PROGRESS.orElse(() -> {}).run();
            } catch (CancellationException e) {
                // Closing a reply would read the rest of it.
                abort();
                throw e;
            }
        }

        private class Steps extends FilterInputStream {
            private final Duration limit;
            private int leftOfStep = STEP_BYTES;

            Steps(InputStream body, Duration limit) {
                super(body);
                this.limit = limit;
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int count = unlessStalled(() -> in.read(into, offset, length));
                leftOfStep -= Math.max(0, count);
                if (leftOfStep <= 0) {
                    leftOfStep = STEP_BYTES;
                    allow(limit);
                    report();
                }
                return count;
            }
        }
    }
}
