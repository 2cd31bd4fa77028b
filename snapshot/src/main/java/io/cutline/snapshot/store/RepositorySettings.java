package io.cutline.snapshot.store;

import io.cutline.core.ErrorCode;
import io.cutline.core.settings.Kind;
import io.cutline.metadata.Repository;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A repository's settings, read by their types. Each method refuses a value that is wrong. */
public record RepositorySettings(Repository repository) {
    private static final String SEND_RATE = "max_snapshot_bytes_per_sec";
    private static final String FETCH_RATE = "max_restore_bytes_per_sec";
    private static final long LEAST_BYTES_PER_SECOND = 16 << 10;

    /** The last two are OpenSearch's, and change nothing here. */
    private static final List<String> COMMON = List.of("readonly", SEND_RATE, FETCH_RATE, "compress", "chunk_size");

    private static final List<String> OF_S3 = List.of(
            "bucket",
            "base_path",
            "region",
            "endpoint",
            "protocol",
            "path_style_access",
            "access_key",
            "secret_key",
            "session_token");

    /** Refuses all that can be seen to be wrong without opening the store. */
    public void check() {
        List<String> own = switch (repository.type()) {
            case "fs" -> List.of("location");
            case "s3" -> OF_S3;
            default -> throw ErrorCode.BAD_REQUEST.error("a repository's [type] must be fs or s3");
        };
        List<String> allowed = Stream.concat(own.stream(), COMMON.stream()).toList();
        for (String name : repository.settings().keySet()) {
            if (!allowed.contains(name)) {
                throw ErrorCode.BAD_REQUEST.error(
                        "[", name, "] is not supported in the settings, which may hold ", allowed);
            }
        }
        required(own.getFirst());
        isReadOnly();
        sendBytesPerSecond();
        fetchBytesPerSecond();
    }

    public boolean isReadOnly() {
        return flag("readonly", false);
    }

    public double sendBytesPerSecond() {
        return rate(SEND_RATE);
    }

    public double fetchBytesPerSecond() {
        return rate(FETCH_RATE);
    }

    private double rate(String name) {
        try {
            long bytes = Kind.BYTES.parse(text(name).orElse("150mb"), 0);
            if (bytes >= LEAST_BYTES_PER_SECOND) {
                return (double) bytes;
            } else if (required(name).matches("0[a-z]*")) {
                return Double.POSITIVE_INFINITY;
            }
        } catch (IllegalArgumentException _) {
            // Refused like any other.
        }
        throw ErrorCode.BAD_REQUEST.error("[", name, "] must be a size from 16kb up, such as 200mb, or 0 for no limit");
    }

    Optional<String> text(String name) {
        return Optional.ofNullable(repository.settings().get(name)).filter(value -> !value.isBlank());
    }

    String required(String name) {
        return text(name).orElseThrow(() -> ErrorCode.BAD_REQUEST.error("the settings lack [", name, "]"));
    }

    boolean flag(String name, boolean otherwise) {
        return switch (text(name).orElse(Boolean.toString(otherwise))) {
            case "true" -> true;
            case "false" -> false;
            default -> throw ErrorCode.BAD_REQUEST.error("[", name, "] must be true or false");
        };
    }

    /** An endpoint is shown, so it may hold no login. */
    Optional<URI> endpoint() {
        return text("endpoint").map(given -> {
            try {
                URI uri =
                        new URI(given.contains("://") ? given : text("protocol").orElse("https") + "://" + given);
                if (uri.toString().matches("https?://[^@?#]+") && uri.getHost() != null) {
                    return uri;
                }
            } catch (URISyntaxException _) {
                // Refused like any other.
            }
            throw ErrorCode.BAD_REQUEST.error("[endpoint] must be like https://host:port, with no login");
        });
    }
}
