package io.cutline.tools.files;

import io.cutline.tools.client.RestClient;
import java.net.HttpURLConnection;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets one load at a time begin on an empty index, so that any other finds its rows. It is Lamport's splitter, on the versions of two
 * tombstones, which no query sees. A load leaves its mark, finds the turn free, takes it, and has won if its mark is still there.
 * Each step can be repeated when its reply is lost. Of two loads within the same few milliseconds, both may lose.
 */
final class FirstLoadTurn implements AutoCloseable {
    /** Its version is odd while a load has the turn, and its low bits say how that load makes its ids once it has won. */
    private static final String TURN = "cutline-first-load";

    private static final String MARK = "cutline-first-load-mark";

    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);

    private static final long OWNER_BITS = (1L << 40) - 1;

    private final Gateways nodes;

    /** Loads that make the same ids cannot double a row, so they share the turn. One that was killed never gives it back. */
    private final long owner;

    private OptionalLong held = OptionalLong.empty();

    FirstLoadTurn(Gateways nodes, Ids ids) {
        this.owner = (Sha256.brief(ids.toString()) & OWNER_BITS) | 1;
        this.nodes = nodes;
    }

    /** For whoever has just created the index. False if another load has come between. */
    boolean takeOfNewIndex() {
        return take(0);
    }

    /** Returns with the turn, or once the index has rows. */
    void takeUnless(BooleanSupplier hasRows) {
        long start = System.nanoTime();
        while (true) {
            // Read first, so that a load which comes and goes after the look at the rows has raised it.
            long version = versionOf(TURN);
            if ((version & OWNER_BITS) == owner) {
                // It stays taken, since the other may yet save rows.
                return;
            } else if (hasRows.getAsBoolean() || (version % 2 == 0 && take(version))) {
                return;
            } else if (System.nanoTime() - start > PATIENCE.toNanos()) {
                throw new IllegalStateException(
                        "another load of " + nodes.name()
                                + " has begun and has saved no row yet, so nothing was loaded. If no other runs, give --append");
            }
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
        }
    }

    private boolean take(long free) {
        // A mark would spoil the attempt of a load that is just taking the turn.
        if (versionOf(TURN) != free) {
            return false;
        }
        long mark = versionOf(MARK) + new SecureRandom().nextLong(1, 1L << Integer.SIZE);
        if (raise(MARK, mark) && versionOf(TURN) == free && raise(TURN, free + 1) && versionOf(MARK) == mark) {
            // Only now, since a load that loses may raise the turn too.
            long signed = (free | OWNER_BITS) + 1 + owner;
            held = OptionalLong.of(signed);
            raise(TURN, signed);
        }
        return held.isPresent();
    }

    private long versionOf(String id) {
        return nodes.throughAny(index -> {
            RestClient.Response response = index.rest().get(index.path() + "/_doc/" + id);
            return (isMissing(response) ? response.json() : response.require())
                    .path("_version")
                    .asLong();
        });
    }

    /** False if it is higher already. */
    private boolean raise(String id, long version) {
        return nodes.throughAny(index -> {
            RestClient.Response response =
                    index.rest().delete(index.path() + "/_doc/" + id + "?version_type=external_gte&version=" + version);
            if (response.status() == HttpURLConnection.HTTP_CONFLICT) {
                return false;
            } else if (!isMissing(response)) {
                response.require();
            }
            return true;
        });
    }

    private static boolean isMissing(RestClient.Response response) {
        return response.status() == HttpURLConnection.HTTP_NOT_FOUND
                && !response.json().has("error");
    }

    @Override
    public void close() {
        held.ifPresent(version -> raise(TURN, version + 1));
    }
}
