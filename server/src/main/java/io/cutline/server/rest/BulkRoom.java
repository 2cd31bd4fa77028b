package io.cutline.server.rest;

import io.cutline.cluster.data.Documents;
import java.util.HashMap;
import java.util.Map;

/**
 * Asks for room in each index that one bulk writes to. Every method throws OVERLOADED if there is none.
 *
 * <p>An index with a large part of the bulk decides for all of it, since a flood in which every bulk is half saved satisfies nobody,
 * and a whole refusal costs least. An index with a small part decides only for its own items.
 */
final class BulkRoom {
    /** This little is taken beside a flood of bulks, like a single write: refusing it would cost nearly as much. */
    private static final int LIGHT_BYTES = 1 << 10;

    /** A bulk that is refused has been parsed about this far. */
    private static final int LARGE_PARTS_PER_BULK = 16;

    private final Documents documents;
    private final int largeBytes;
    private final Map<String, Integer> bytesByIndex = new HashMap<>();

    BulkRoom(Documents documents, int bodyBytes) {
        this.documents = documents;
        largeBytes = Math.max(LIGHT_BYTES, bodyBytes / LARGE_PARTS_PER_BULK);
    }

    /** Counts an item, and asks as soon as its index's part has become large. */
    void count(String index, int bytes) {
        int sum = bytesByIndex.merge(index, bytes, Integer::sum);
        if (sum > largeBytes && sum - bytes <= largeBytes) {
            documents.requireRoom(index);
        }
    }

    void requireForLargeParts() {
        bytesByIndex.forEach((index, bytes) -> {
            if (bytes > largeBytes) {
                documents.requireRoom(index);
            }
        });
    }

    void requireIfSmallPart(String index) {
        int bytes = bytesByIndex.get(index);
        if (bytes > LIGHT_BYTES && bytes <= largeBytes) {
            documents.requireRoom(index);
        }
    }
}
