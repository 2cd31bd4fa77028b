package io.cutline.cluster.ticket;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A queue for each key that some place of a {@link TicketLine} waits for. A place may leave from anywhere in it. The line guards it. */
final class WaitingKeys<P> {
    /** One place in the queue of one key. */
    final class Link {
        private final int key;
        private final P place;
        private Link earlier;
        private Link later;

        /** What waits for this place and those before it. Null while nothing does. */
        private List<Runnable> reads;

        private Link(int key, P place) {
            this.key = key;
            this.place = place;
        }

        Optional<P> ahead() {
            return earlier == null ? Optional.empty() : Optional.of(earlier.place);
        }

        /** Takes the place out, and gives the one that has thereby come to the front. Runs the reads that now wait for none. */
        Optional<P> remove() {
            if (later != null) {
                later.earlier = earlier;
            } else if (earlier != null) {
                lastByKey.put(key, earlier);
            } else {
                lastByKey.remove(key);
            }
            if (earlier != null) {
                earlier.later = later;
            }
            Optional<P> front = earlier == null && later != null ? Optional.of(later.place) : Optional.empty();
            if (reads != null) {
                reads.forEach(earlier == null ? Runnable::run : earlier::addRead);
            }
            return front;
        }

        private void addRead(Runnable read) {
            if (reads == null) {
                reads = new ArrayList<>();
            }
            reads.add(read);
        }
    }

    private final Map<Integer, Link> lastByKey = new HashMap<>();

    Optional<P> last(int key) {
        Link link = lastByKey.isEmpty() ? null : lastByKey.get(key);
        return link == null ? Optional.empty() : Optional.of(link.place);
    }

    /** Puts the place last for each key. A key that is given twice counts once. */
    List<Link> add(P place, int[] keys) {
        List<Link> links = new ArrayList<>(keys.length);
        for (int key : keys) {
            Link last = lastByKey.get(key);
            if (last == null || !last.place.equals(place)) {
                Link link = new Link(key, place);
                link.earlier = last;
                if (last != null) {
                    last.later = link;
                }
                lastByKey.put(key, link);
                links.add(link);
            }
        }
        return links;
    }

    /** Runs the read once all the places that the key now has are gone. No place waits for it. */
    void after(int key, Runnable read) {
        Link last = lastByKey.get(key);
        if (last == null) {
            read.run();
        } else {
            last.addRead(read);
        }
    }
}
