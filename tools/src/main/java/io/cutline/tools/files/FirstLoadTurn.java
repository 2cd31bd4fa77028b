package io.cutline.tools.files;

import io.cutline.tools.client.RestClient;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets one load at a time begin on an empty index, so that any other finds its rows. The turn is the version of a tombstone, which only
 * one writer can raise to a given number and no query sees. It is odd while a load has it.
 */
final class FirstLoadTurn implements AutoCloseable {
    static final String ID = "cutline-first-load";

    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);

    private final Gateways nodes;
    private OptionalLong held = OptionalLong.empty();

    FirstLoadTurn(Gateways nodes) {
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
            long version = nodes.throughAny(FirstLoadTurn::version);
            if (hasRows.getAsBoolean() || (version % 2 == 0 && take(version))) {
                return;
            } else if (System.nanoTime() - start > PATIENCE.toNanos()) {
                throw new IllegalStateException(
                        "another load of " + nodes.name()
                                + " has begun and has saved no row yet, or a reply to this one was lost, so nothing was loaded. If no other runs, give --append");
            }
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
        }
    }

    private boolean take(long free) {
        if (nodes.throughAny(index -> raise(index, free + 1))) {
            held = OptionalLong.of(free + 1);
        }
        return held.isPresent();
    }

    private static long version(RemoteIndex index) {
        RestClient.Response response = index.rest().get(index.path() + "/_doc/" + ID);
        return (isMissing(response) ? response.json() : response.require())
                .path("_version")
                .asLong();
    }

    private static boolean raise(RemoteIndex index, long version) {
        RestClient.Response response =
                index.rest().delete(index.path() + "/_doc/" + ID + "?version_type=external&version=" + version);
        if (response.status() == HttpURLConnection.HTTP_CONFLICT) {
            return false;
        } else if (!isMissing(response)) {
            response.require();
        }
        return true;
    }

    private static boolean isMissing(RestClient.Response response) {
        return response.status() == HttpURLConnection.HTTP_NOT_FOUND
                && !response.json().has("error");
    }

    @Override
    public void close() {
        held.ifPresent(version -> nodes.throughAny(index -> raise(index, version + 1)));
    }
}
