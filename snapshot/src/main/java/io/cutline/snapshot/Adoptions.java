package io.cutline.snapshot;

import com.google.common.collect.Iterables;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.FirstEpochs;
import io.cutline.cluster.meta.IndexRules;
import io.cutline.core.ErrorCode;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Restoring;
import io.cutline.snapshot.adopt.Adoptable;
import io.cutline.snapshot.adopt.AdoptionPlan;
import io.cutline.snapshot.adopt.AdoptionSurvey;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a client can do with the replicas that nodes have set aside, through any node. Each method blocks. Thread-safe. */
public final class Adoptions {
    private static final Logger LOG = LoggerFactory.getLogger(Adoptions.class);

    /**
     * @param source {@code NAME-UUID}
     * @param from patterns of the replicas to consider, each as {@code NODE:FOLDER}, with commas between them
     * @param shards how many the index had, if its replicas cannot tell
     * @param acceptsLoss whether to go on with what there is, though that may lack writes
     */
    public record Request(String source, String name, String from, OptionalInt shards, boolean acceptsLoss) {}

    private final Parts parts;

    Adoptions(Parts parts) {
        this.parts = parts;
    }

    public Adoptable list() {
        requireLevel();
        return Adoptable.among(parts.transport(), parts.currentState());
    }

    private static void requireLevel() {
        WireLevel.require(9, "an adoption");
    }

    /**
     * Gives the index once it exists. If that adoption is under way already, it begins no other.
     *
     * @param check throws to stop before then
     */
    public IndexInfo begin(Request request, Runnable check) {
        requireLevel();
        UUID source = Adoptable.uuidIn(request.source());
        IndexRules.checkName(request.name());
        ClusterState state = parts.currentState();
        Optional<IndexInfo> existing = state.index(request.name());
        if (existing.isPresent()) {
            return resume(existing.get(), source, request);
        }
        UUID uuid = UUID.randomUUID();
        AdoptionSurvey survey = AdoptionSurvey.take(parts.transport(), state, source, uuid, request.from(), check);
        if (survey.copies().isEmpty()) {
            throw (survey.troubles().isEmpty() ? ErrorCode.INDEX_NOT_FOUND : ErrorCode.UNAVAILABLE)
                    .error(join(List.of("no replica of [" + request.source() + "] was found"), survey.troubles()));
        }
        boolean wantsItsEnd = request.from().equals("*") && mayHaveEnded(source, survey, state);
        AdoptionPlan plan = AdoptionPlan.of(survey.copies(), survey.silent(), request.shards(), wantsItsEnd);
        requireWhole(request, plan.adoption().doubts(), survey.troubles());
        LOG.info(
                "Adopting {} as index [{}]. Its doubts are {}",
                request.source(),
                request.name(),
                plan.adoption().doubts());
        IndexInfo unplaced = new IndexInfo(request.name(), uuid, 0, false, plan.settings(), plan.mapping(), List.of())
                .withRowsOfEpoch(plan.lastEpoch())
                .restoredFrom(Restoring.byAdoption(request.source(), source, plan.adoption()));
        parts.node().admin().submitPlanned(now -> create(unplaced, now)).join();
        return unplaced;
    }

    /** If the index is still there, or was never here, its replicas in forgotten/ can only be wanted as a side of an override. */
    private static boolean mayHaveEnded(UUID source, AdoptionSurvey survey, ClusterState state) {
        String name = survey.copies().stream()
                .flatMap(copy -> copy.replica().definition().stream())
                .map(IndexInfo::name)
                .findFirst()
                .orElse("");
        return state.indices().values().stream().noneMatch(index -> index.uuid().equals(source))
                && state.mayHaveDeleted(name, source);
    }

    private static IndexInfo resume(IndexInfo index, UUID source, Request request) {
        Restoring same = index.restoring()
                .filter(restoring -> restoring.adoption().isPresent()
                        && restoring.snapshotId().equals(source))
                .orElseThrow(() -> ErrorCode.INDEX_EXISTS.error("index [", index.name(), "] already exists"));
        if (!same.goesOn()) {
            throw ErrorCode.RESTORE_FAILED.error(index.describeNotOpen());
        }
        requireWhole(request, same.adoption().orElseThrow().doubts(), List.of());
        return index;
    }

    private static void requireWhole(Request request, List<String> doubts, List<String> troubles) {
        if (!doubts.isEmpty() && !request.acceptsLoss()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "nothing was changed, since [",
                    request.source(),
                    "] may lack writes: ",
                    join(doubts, troubles),
                    ". Start any node that is down, choose replicas with [from], or go on with [accept_data_loss]");
        }
    }

    private static String join(List<String> doubts, List<String> troubles) {
        return String.join("; ", Iterables.concat(doubts, AdoptionPlan.abridge(troubles)));
    }

    private Command create(IndexInfo unplaced, ClusterState state) {
        IndexInfo index = unplaced.withGroups(parts.node().admin().place(state, unplaced.settings()));
        IndexRules.checkRoomForGroups(state, index);
        return FirstEpochs.create(index, state);
    }

    /** As {@link Restore#await}. */
    public void await(IndexInfo index, Runnable check) {
        Restore.await(parts, List.of(index), check);
    }
}
