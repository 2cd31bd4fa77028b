package io.cutline.snapshot.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.cutline.metadata.Repository;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.lucene.util.IOFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3ListingTest {
    private static final String BLOB = "<Contents><Key>data/a</Key><Size>3</Size></Contents>";
    private static final String FIRST = "<ListBucketResult><IsTruncated>true</IsTruncated>" + BLOB
            + "<NextContinuationToken>next</NextContinuationToken></ListBucketResult>";

    private static Map<String, Long> list(String firstPage, String secondPage) throws IOException {
        return list(firstPage, secondPage, new AtomicInteger());
    }

    private static Map<String, Long> list(String firstPage, String secondPage, AtomicInteger errors)
            throws IOException {
        return against(
                exchange -> {
                    try (exchange) {
                        boolean goesOn = exchange.getRequestURI().getQuery().contains("continuation-token");
                        exchange.sendResponseHeaders(errors.getAndDecrement() > 0 ? 500 : 200, 0);
                        exchange.getResponseBody().write((goesOn ? secondPage : firstPage).getBytes(UTF_8));
                    }
                },
                store -> store.list("data"));
    }

    /** @param isFramed whether the first reply's header gives the length of what is left of it */
    private static HttpHandler cuttingOnce(int status, String body, int left, boolean isFramed) {
        AtomicInteger calls = new AtomicInteger();
        return exchange -> {
            try (exchange) {
                int sent = calls.getAndIncrement() == 0 ? left : body.length();
                exchange.sendResponseHeaders(status, isFramed ? sent : body.length());
                exchange.getResponseBody().write(body.getBytes(UTF_8), 0, sent);
                exchange.getResponseBody().flush();
            }
        };
    }

    private static <T> T against(HttpHandler handler, IOFunction<BlobStore, T> call) throws IOException {
        return against(handler, S3Store::new, call);
    }

    static <T> T against(
            HttpHandler handler, Function<RepositorySettings, BlobStore> open, IOFunction<BlobStore, T> call)
            throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", handler);
        server.setExecutor(Thread.ofPlatform().daemon()::start);
        server.start();
        try {
            String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
            Map<String, String> settings =
                    Map.of("bucket", "bucket", "endpoint", endpoint, "access_key", "ACCESS", "secret_key", "SECRET");
            return call.apply(open.apply(new RepositorySettings(new Repository("r", "s3", settings))));
        } finally {
            server.stop(0);
        }
    }

    @Test
    void aListingEndsWhereItSaysSo() throws IOException {
        assertThat(list(FIRST, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"))
                .isEqualTo(Map.of("data/a", 3L));
    }

    @Test
    void aCallOutlastsARunOfErrors() throws IOException {
        String last = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
        assertThat(list(FIRST, last, new AtomicInteger(4))).containsOnlyKeys("data/a");
    }

    @ParameterizedTest
    @CsvSource({"0,true", "0,false", "20,true", "20,false"})
    void aReplyThatIsCutShortIsAskedForAgain(int left, boolean isFramed) throws IOException {
        String listing = "<ListBucketResult><IsTruncated>false</IsTruncated>" + BLOB + "</ListBucketResult>";
        Map<String, Long> listed = against(cuttingOnce(200, listing, left, isFramed), store -> store.list("data"));
        assertThat(listed).containsOnlyKeys("data/a");
    }

    @ParameterizedTest
    @CsvSource({"0,true", "0,false", "20,true", "20,false"})
    void anErrorThatIsCutShortIsAskedForAgain(int left, boolean isFramed) throws IOException {
        HttpHandler missing = cuttingOnce(404, "<Error><Code>NoSuchKey</Code></Error>", left, isFramed);
        Optional<byte[]> read = against(missing, store -> store.read("data/a", InputStream::readAllBytes));
        assertThat(read).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<html><body>Back soon</body></html>",
                "<ListBucketResult><IsTruncated>true</IsTruncated>" + BLOB + "</ListBucketResult>",
                "<ListBucketResult><IsTruncated>false</IsTruncated><KeyCount>2</KeyCount>" + BLOB
                        + "</ListBucketResult>"
            })
    void anyOtherReplyIsAnError(String reply) {
        assertThatIOException().isThrownBy(() -> list(reply, reply));
        assertThatIOException().isThrownBy(() -> list(FIRST, reply));
    }
}
