package io.cutline.cluster.recovery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.cluster.data.Digests;
import io.cutline.cluster.data.LogLineage;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * How one replica stands with its group's voters. Only more than half of them together speak for the group, whoever leads. So the replicas that
 * are found to differ are never needed for a majority.
 */
sealed interface DigestVerdict {
    record Agrees(LogLineage.Mark entry) implements DigestVerdict {}

    record Differs(LogLineage.Mark entry) implements DigestVerdict {}

    /** It differs from some voter, and neither has a majority. */
    record Disputed() implements DigestVerdict {}

    /** Too few have a digest after any of the same entries. */
    record Unknown() implements DigestVerdict {}

    /** Whether more of the others differ from it than agree with it, each after the last entry that both have a digest of. */
    static boolean isContradicted(Digests own, Collection<Digests> others) {
        int balance = 0;
        for (Digests other : others) {
            balance += own.samples().stream()
                    .flatMap(sample -> other.after(sample.entry()).map(sample::equals).stream())
                    .findFirst()
                    .map(agrees -> agrees ? 1 : -1)
                    .orElse(0);
        }
        return balance < 0;
    }

    /** @param ofVoters by node, those that have answered. They include {@code own} if its replica votes */
    static DigestVerdict of(Digests own, Map<String, Digests> ofVoters, List<String> voters) {
        boolean isDisputed = false;
        for (Digests.Sample sample : own.samples()) {
            Multiset<Long> votes = HashMultiset.create();
            for (String voter : voters) {
                ofVoters.getOrDefault(voter, Digests.NONE)
                        .after(sample.entry())
                        .ifPresent(theirs -> votes.add(theirs.digest()));
            }
            if (2 * votes.count(sample.digest()) > voters.size()) {
                return isDisputed ? new Disputed() : new Agrees(sample.entry());
            } else if (votes.entrySet().stream().anyMatch(vote -> 2 * vote.getCount() > voters.size())) {
                return new Differs(sample.entry());
            }
            isDisputed |= votes.count(sample.digest()) < votes.size();
        }
        return isDisputed ? new Disputed() : new Unknown();
    }
}
