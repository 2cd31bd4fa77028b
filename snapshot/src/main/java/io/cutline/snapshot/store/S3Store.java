package io.cutline.snapshot.store;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.cutline.metadata.Repository;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import javax.xml.stream.XMLStreamException;
import org.apache.lucene.util.IOFunction;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The keys of one bucket that have a prefix. Nothing is left to the SDK's defaults that could make it call any host but the endpoint. */
final class S3Store implements BlobStore {
    private static final Duration STEP_LIMIT = Duration.ofSeconds(30);

    /** For all clients, which then hold nothing that must be closed. */
    private static final Supplier<SdkHttpClient> HTTP = Suppliers.memoize(() -> http(STEP_LIMIT));

    private static final int ATTEMPTS = 6;

    /** S3 asks its clients to slow down for seconds at a time. The SDK's own pauses may add up to almost nothing, and these to at least 7 s. */
    private static final BackoffStrategy WHEN_THROTTLED =
            BackoffStrategy.exponentialDelayHalfJitter(Duration.ofSeconds(1), Duration.ofSeconds(4));

    private final S3Client client;
    private final String bucket;
    private final String prefix;
    private final List<String> secrets;

    S3Store(RepositorySettings settings) {
        this(settings, HTTP.get());
    }

    S3Store(RepositorySettings settings, SdkHttpClient http) {
        bucket = settings.required("bucket");
        prefix = settings.text("base_path")
                .map(CharMatcher.is('/')::trimFrom)
                .filter(path -> !path.isEmpty())
                .map(path -> path + "/")
                .orElse("");
        secrets = Repository.SECRETS.stream()
                .flatMap(name -> settings.text(name).stream())
                .toList();
        Optional<URI> endpoint = settings.endpoint();
        S3ClientBuilder builder = S3Client.builder()
                .httpClient(http)
                .defaultsMode(DefaultsMode.STANDARD)
                .region(Region.of(settings.text("region").orElse("us-east-1")))
                .credentialsProvider(credentialsIn(settings))
                .forcePathStyle(settings.flag("path_style_access", endpoint.isPresent()))
                // Pieces have sums of their own, and many servers know nothing of the SDK's.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .overrideConfiguration(
                        sdk -> sdk.defaultProfileFile(ProfileFile.aggregator().build())
                                .addExecutionInterceptor(new WholeListings())
                                .retryStrategy(retries -> retries.maxAttempts(ATTEMPTS)
                                        .retryOnException(S3Store::isCutShort)
                                        .throttlingBackoffStrategy(WHEN_THROTTLED)));
        endpoint.ifPresent(builder::endpointOverride);
        client = builder.build();
    }

    static SdkHttpClient http(Duration stepLimit) {
        return new WatchedHttp(
                Apache5HttpClient.builder()
                        .connectionTimeout(Duration.ofSeconds(5))
                        .socketTimeout(WatchedHttp.afterSending(stepLimit))
                        .build(),
                stepLimit);
    }

    private static AwsCredentialsProvider credentialsIn(RepositorySettings settings) {
        if (Repository.SECRETS.stream().allMatch(name -> settings.text(name).isEmpty())) {
            return EnvironmentVariableCredentialsProvider.create();
        }
        String key = settings.required("access_key");
        String secret = settings.required("secret_key");
        return StaticCredentialsProvider.create(settings.text("session_token")
                .<AwsCredentials>map(token -> AwsSessionCredentials.create(key, secret, token))
                .orElseGet(() -> AwsBasicCredentials.create(key, secret)));
    }

    @Override
    public void write(String key, byte[] bytes, int length) throws IOException {
        RequestBody body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(bytes, 0, length), length, "application/octet-stream");
        call(() -> client.putObject(put -> put.bucket(bucket).key(prefix + key), body));
    }

    @Override
    public <T> Optional<T> read(String key, IOFunction<InputStream, T> reader) throws IOException {
        return call(() -> {
            try {
                return Optional.of(client.getObject(
                        get -> get.bucket(bucket).key(prefix + key), (_, body) -> readOrRetry(body, reader)));
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    private static <T> T readOrRetry(InputStream body, IOFunction<InputStream, T> reader) {
        try {
            return reader.apply(body);
        } catch (IOException e) {
            throw RetryableException.create(e.toString(), e);
        }
    }

    @Override
    public Map<String, Long> list(String folder) throws IOException {
        return call(() -> {
            Map<String, Long> sizes = new TreeMap<>();
            client.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix + folder + "/")).stream()
                    .flatMap(page -> page.contents().stream())
                    .forEach(blob -> sizes.put(blob.key().substring(prefix.length()), blob.size()));
            return sizes;
        });
    }

    /** The SDK reads any reply of 200 as a page, and one that names no next page as the last. Files are freed by what a listing lacks. */
    private static final class WholeListings implements ExecutionInterceptor {
        /** The SDK's own first read of a body fails past its retries. */
        @Override
        public Optional<InputStream> modifyHttpResponseContent(
                Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
            return context.request() instanceof ListObjectsV2Request
                    ? context.responseBody().map(body -> readOrRetry(body, WholeListings::inMemory))
                    : context.responseBody();
        }

        private static InputStream inMemory(InputStream body) throws IOException {
            try (body) {
                return new ByteArrayInputStream(body.readAllBytes());
            }
        }

        @Override
        public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
            if (context.response() instanceof ListObjectsV2Response page && !isWhole(page)) {
                throw RetryableException.create("the reply to a listing is not a whole listing");
            }
        }

        private static boolean isWhole(ListObjectsV2Response page) {
            boolean goesOn = !Strings.isNullOrEmpty(page.nextContinuationToken());
            return page.isTruncated() != null
                    && (goesOn || !page.isTruncated())
                    && (page.keyCount() == null
                            || page.keyCount()
                                    <= page.contents().size()
                                            + page.commonPrefixes().size());
        }
    }

    /** The SDK gives up on a body that it cannot read or parse. Of an error's, it leaves only that it has no code. */
    private static boolean isCutShort(Throwable failure) {
        if (failure instanceof S3Exception error) {
            return error.awsErrorDetails() == null
                    || Strings.isNullOrEmpty(error.awsErrorDetails().errorCode());
        }
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof IOException || cause instanceof XMLStreamException);
    }

    @Override
    public void delete(String key) throws IOException {
        call(() -> client.deleteObject(delete -> delete.bucket(bucket).key(prefix + key)));
    }

    @Override
    public int callsAtOnce() {
        return 16;
    }

    /** A server's words may quote the request, so the failure is passed on without its secrets, and without its cause. */
    private <T> T call(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (RuntimeException e) {
            if (Throwables.getRootCause(e) instanceof CancellationException unwanted) {
                throw unwanted;
            }
            String message = String.valueOf(e.getMessage());
            for (String secret : secrets) {
                message = message.replace(secret, "***");
            }
            throw new IOException("bucket [" + bucket + "]: " + message);
        }
    }
}
