package io.cutline.cluster.discovery;

import io.cutline.cluster.disk.Roster;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a node says of itself, both when it greets and when it answers.
 *
 * @param process drawn at each start. By it a node knows its own address, however that is spelled
 * @param wantsFounding whether an operator is waiting, on this node, for a new cluster to be founded
 * @param firstSeed the first by name among its seeds, once all that it asks have answered. It would found the cluster
 * @param votersAt the addresses from which the metadata's voters have greeted it, which may be newer than any roster's
 * @param led whether it is in touch with a leader of the metadata
 * @param newcomers how many nodes with empty folders have lately greeted it
 * @param level the wire level in force for it
 * @param newestLevel the highest that its build knows, or 0 from 09c368c4 and before. It is sent at every level, since it is needed at the lowest
 * @param guides in an answer to one of a crowd, the nodes through which it can call the voters, with their addresses
 * @param skipsNine see {@link io.cutline.core.wire.WireLevel#skipsNine}
 */
record Hello(
        String name,
        UUID process,
        String address,
        Optional<Roster> roster,
        @Added(tag = 0) boolean wantsFounding,
        @Added(tag = 1, skippable = true) Optional<String> firstSeed,
        @Added(tag = 2, skippable = true) List<String> votersAt,
        @Added(tag = 6, skippable = true) boolean led,
        @Added(tag = 7, skippable = true) String http,
        @Added(tag = 8, skippable = true) int newcomers,
        @Added(tag = 20, skippable = true) int level,
        @Added(tag = 21, skippable = true) int newestLevel,
        @Since(9) @Added(tag = 22, skippable = true) Map<String, String> guides,

        @Since(value = 10, early = true) @Added(tag = 23, skippable = true)
        boolean skipsNine) {
    boolean sharesHistoryWith(Roster other) {
        return roster.filter(other::sharesHistoryWith).isPresent();
    }

    Optional<UUID> cluster() {
        return roster.map(Roster::cluster);
    }

    /** Wherever it has heard of a voter being. */
    Stream<String> votersAddresses() {
        return Stream.concat(roster.stream().flatMap(known -> known.addresses().values().stream()), votersAt.stream());
    }
}
