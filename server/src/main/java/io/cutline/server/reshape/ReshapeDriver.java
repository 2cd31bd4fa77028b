package io.cutline.server.reshape;

import io.cutline.cluster.meta.IndexRules;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.Reshape.Progress;
import io.cutline.metadata.Reshape.Stage;
import io.cutline.metadata.ReshapeChange;
import io.cutline.metadata.Tenure;
import io.cutline.plan.algebra.Lists;
import io.cutline.shard.feed.RowDigest;
import io.cutline.shard.feed.ShardStanding;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one {@link Reshape} through its stages. Any number may run at once, and each may stall or die at any point: the metadata and the
 * shards obey only the newest turn, and nothing that matters is kept here. For one thread.
 */
final class ReshapeDriver {
    private static final Logger LOG = LoggerFactory.getLogger(ReshapeDriver.class);
    private static final Duration SAVE_EVERY = Duration.ofSeconds(5);
    private static final Duration FOLLOW_EVERY = Duration.ofMillis(250);
    private static final Duration AFTER_A_FAILURE = Duration.ofMillis(500);

    /** So many times as long as a failed attempt may have held writes up, the next one waits. */
    private static final int REST_BETWEEN_SEALS = 4;

    /** A seal is tried once a page takes no more than this part of the pause that is allowed. */
    private static final int PAGES_IN_A_PAUSE = 3;

    /** The follower cannot be made right. */
    private static final class Hopeless extends RuntimeException {
        Hopeless(String why) {
            super(why, null, false, false);
        }
    }

    /** A reshape, as one state has it. */
    private record Sight(ClusterState state, IndexInfo holder, IndexInfo follower, Reshape reshape) {}

    private final ReshapeHost host;
    private final String name;

    /** The last that it has begun. */
    private long turn = -1;

    /** Present once the seals are as the turn has them. */
    private Optional<Copier> copier = Optional.empty();

    private Optional<CompletableFuture<Void>> warming = Optional.empty();
    private OptionalLong keepsSinceNanos = OptionalLong.empty();
    private long documents;
    private volatile long openedTurn;
    private long saveDueNanos;
    private long sealDueNanos;

    ReshapeDriver(ReshapeHost host, String name) {
        this.host = host;
        this.name = name;
        saveDueNanos = host.nanoTime();
        sealDueNanos = saveDueNanos;
    }

    /** Does a bounded piece of work, and says how long to rest. Empty if there is no reshape. */
    Optional<Duration> step() {
        return look().map(sight -> {
            try {
                return step(sight);
            } catch (Hopeless e) {
                report(e.getMessage(), true);
            } catch (CutlineException | CompletionException e) {
                report(CutlineException.of(e).getMessage(), false);
            }
            return AFTER_A_FAILURE;
        });
    }

    private Optional<Sight> look() {
        ClusterState state = host.state();
        return state.index(name)
                .flatMap(holder -> holder.reshape()
                        .map(reshape -> new Sight(state, holder, Followers.upToDate(holder, state), reshape)));
    }

    private Duration step(Sight sight) {
        Reshape reshape = sight.reshape();
        boolean isOwn = reshape.turn() == turn
                && reshape.history() == sight.state().history().id();
        if (!isOwn || reshape.stage() == Stage.SEALING) {
            copier = Optional.empty();
            turn = host.change(new ReshapeChange.Claim(name, reshape.turn()));
            return Duration.ZERO;
        } else if (reshape.stage() == Stage.RECOVERING) {
            recover(sight);
            return Duration.ZERO;
        } else if (reshape.stage() == Stage.STOPPED) {
            if (openedTurn != sight.holder().tenureSoFar().openTurn()) {
                open(sight.holder());
            }
            return AFTER_A_FAILURE;
        } else if (sight.follower().lostWrites()) {
            throw new Hopeless("the hidden copy has lost writes");
        }
        return copier.isEmpty() ? prepare(sight) : follow(sight);
    }

    /** The holder comes first, since its writers may be waiting. */
    private Duration prepare(Sight sight) {
        IndexInfo holder = sight.holder();
        open(holder);
        if (!sight.follower().open()) {
            return FOLLOW_EVERY;
        }
        host.setSeal(sight.follower(), turn, true);
        Progress from = sight.reshape().progress();
        if (from.position().isEmpty()) {
            // A copier that began later would miss the deletes of what this one has copied.
            List<ShardStanding> first = host.survey(holder);
            from = new Progress(
                    Copier.positionOf(holder, Lists.map(first, ShardStanding::beginning)),
                    Map.of(),
                    count(first),
                    0,
                    "");
            host.change(new ReshapeChange.Advance(
                    name, turn, sight.reshape().stage(), sight.reshape().stage(), from));
        }
        copier = Optional.of(new Copier(host, from));
        return Duration.ZERO;
    }

    private void open(IndexInfo holder) {
        host.setSeal(holder, holder.tenureSoFar().openTurn(), false);
        openedTurn = holder.tenureSoFar().openTurn();
    }

    private Duration follow(Sight sight) {
        Reshape reshape = sight.reshape();
        long startNanos = host.nanoTime();
        List<ShardStanding> present = host.survey(sight.holder());
        documents = count(present);
        boolean isWhole = copyPage(sight, numbers(present));
        long tookNanos = host.nanoTime() - startNanos;
        boolean fits = copier.orElseThrow().misfits().isEmpty();
        Stage next = nextStage(sight, isWhole, fits);
        if (next == Stage.READY
                && reshape.stage() == next
                && isWhole
                && fits
                && reshape.wanted().equals(sight.follower().uuid())) {
            requireFitToSeal(sight, tookNanos);
            if (host.nanoTime() - sealDueNanos >= 0) {
                attemptSwitch(sight);
                return Duration.ZERO;
            }
            return FOLLOW_EVERY;
        }
        if (isOverdue(reshape) && next == Stage.KEEPING) {
            retire(sight);
        } else {
            saveIfDue(sight, next);
        }
        return isWhole && next == reshape.stage() ? FOLLOW_EVERY : Duration.ZERO;
    }

    /** A request may come between this look and its step, so any stage can be the wrong one for what is wanted. */
    private Stage nextStage(Sight sight, boolean isWhole, boolean fits) {
        boolean hasSwitched = sight.follower().namedIn() != Tenure.NEVER;
        if (hasSwitched && sight.reshape().wanted().equals(sight.holder().uuid())) {
            return Stage.KEEPING;
        }
        return switch (sight.reshape().stage()) {
            case KEEPING -> Stage.COPYING;
            case COPYING -> isWhole ? Stage.CHECKING : Stage.COPYING;
            case CHECKING -> isWhole && fits && passesCheck(sight) ? Stage.WARMING : Stage.CHECKING;
            case WARMING -> isWarm(sight) ? Stage.READY : Stage.WARMING;
            default -> sight.reshape().stage();
        };
    }

    private boolean copyPage(Sight sight, long[] seqNos) {
        boolean isWhole;
        try {
            isWhole = copier.orElseThrow().copyPage(sight.holder(), turn, seqNos);
        } catch (CutlineException | CompletionException e) {
            if (CutlineException.of(e).code() == ErrorCode.CUT_DOES_NOT_COVER) {
                throw new Hopeless("the copy fell so far behind that it has missed deletes");
            }
            throw e;
        }
        if (copier.orElseThrow().misfits().size() > Copier.MOST_MISFITS) {
            throw new Hopeless("more than " + Copier.MOST_MISFITS + " documents do not fit");
        }
        return isWhole;
    }

    /** Brings the follower to one set of the holder's numbers, and compares every document. False if one has turned up that does not fit. */
    private boolean passesCheck(Sight sight) {
        host.atHeldNumbers(sight.holder(), seqNos -> {
            copyThrough(sight, seqNos);
            if (copier.orElseThrow().misfits().isEmpty()) {
                RowDigest own = host.digest(sight.holder(), seqNos);
                RowDigest copied = host.digest(sight.follower(), numbers(surveyOwn(sight.follower())));
                if (!own.equals(copied)) {
                    surveyOwn(sight.follower());
                    throw new Hopeless("the copy differs from the index: it has " + copied.documents()
                            + " documents of " + own.documents());
                }
            }
        });
        return copier.orElseThrow().misfits().isEmpty();
    }

    private void copyThrough(Sight sight, long[] seqNos) {
        while (!copyPage(sight, seqNos)) {
            require(look().filter(now -> now.reshape().turn() == turn).isPresent());
        }
    }

    /** Throws if another driver has been at the follower. */
    private List<ShardStanding> surveyOwn(IndexInfo follower) {
        List<ShardStanding> shards = host.survey(follower);
        require(shards.stream()
                .allMatch(shard -> shard.seal().isClosed() && shard.seal().turn() <= turn));
        return shards;
    }

    private boolean isWarm(Sight sight) {
        CompletableFuture<Void> begun = warming.orElseGet(() -> host.warm(sight.follower(), documents));
        warming = Optional.of(begun).filter(work -> !work.isDone());
        return warming.isEmpty();
    }

    private void requireFitToSeal(Sight sight, long pageNanos) {
        requireAllReplicas(sight.holder(), sight.state());
        requireAllReplicas(sight.follower(), sight.state());
        requireAsManyReplicas(sight.holder(), sight.follower());
        IndexRules.checkFields(sight.follower().mapping());
        ReshapeChange.requireReplaceable(
                sight.holder(), sight.follower(), sight.reshape().terms(), sight.state());
        if (PAGES_IN_A_PAUSE * Duration.ofNanos(pageNanos).toMillis()
                > sight.reshape().terms().pauseMillis()) {
            throw ErrorCode.UNAVAILABLE.error("the last changes take too long to copy for a switch within max_pause");
        }
    }

    private static void requireAllReplicas(IndexInfo index, ClusterState state) {
        if (!index.groups().stream().flatMap(group -> group.members().stream()).allMatch(state::isUp)) {
            throw ErrorCode.UNAVAILABLE.error("it waits for a node that is down, or for its replicas to be rebuilt");
        }
    }

    /** The numbers differ only in a reshape that began at wire level 9. */
    private static void requireAsManyReplicas(IndexInfo holder, IndexInfo follower) {
        if (follower.settings().replicas() != holder.settings().replicas()) {
            throw ErrorCode.VERSION_CONFLICT.error(
                    "the hidden index has missed a change of number_of_replicas: set that again");
        } else if (fewestVoters(follower)
                < Math.min(fewestVoters(holder), holder.settings().voters())) {
            throw ErrorCode.UNAVAILABLE.error("it waits for the hidden index to have as many replicas as the other");
        }
    }

    private static int fewestVoters(IndexInfo index) {
        return index.groups().stream()
                .mapToInt(group -> group.members().size())
                .min()
                .orElseThrow();
    }

    private void attemptSwitch(Sight sight) {
        Duration pause = Duration.ofMillis(sight.reshape().terms().pauseMillis());
        sealDueNanos = host.nanoTime() + pause.multipliedBy(REST_BETWEEN_SEALS).toNanos();
        long attempt =
                host.change(new ReshapeChange.Advance(name, turn, Stage.READY, Stage.SEALING, progress(sight, "")));
        turn = attempt;
        host.schedule(pause, () -> giveUp(attempt));
        try {
            turn = host.change(new ReshapeChange.Switch(name, attempt, drain(sight)));
        } catch (RuntimeException e) {
            giveUp(attempt).ifPresent(next -> turn = next);
            throw e;
        }
        copier = Optional.empty();
        sealDueNanos = host.nanoTime();
        look().ifPresent(now -> open(now.holder()));
    }

    /** Seals the holder, and copies its last writes. Gives the position from which it can follow the other. */
    private Progress drain(Sight sight) {
        host.setSeal(sight.holder(), turn, true);
        List<ShardStanding> last = host.survey(sight.holder());
        require(last.stream().allMatch(shard -> shard.seal().isClosedIn(turn)));
        copyThrough(sight, numbers(last));
        if (!copier.orElseThrow().misfits().isEmpty()) {
            throw ErrorCode.BAD_DOCUMENT.error("a document that does not fit has just been written");
        }
        List<ShardStanding> reached = surveyOwn(sight.follower());
        if (count(reached) != count(last)) {
            throw new Hopeless("the copy has " + count(reached) + " documents, and the index " + count(last));
        }
        String wayBack = Copier.positionOf(sight.follower(), Lists.map(reached, ShardStanding::end));
        return new Progress(wayBack, Map.of(), count(reached), count(last), "");
    }

    /** From any thread. Only the metadata can say that the switch has not happened, so the seal is lifted by its word alone. */
    private OptionalLong giveUp(long attempt) {
        try {
            if (look().filter(now -> now.reshape().turn() == attempt).isEmpty()) {
                return OptionalLong.empty();
            }
            long next = host.change(new ReshapeChange.Claim(name, attempt));
            look().ifPresent(now -> open(now.holder()));
            return OptionalLong.of(next);
        } catch (CutlineException | CompletionException e) {
            LOG.debug("The next turn, or a writer, must lift the seal of index [{}]", name, e);
            return OptionalLong.empty();
        }
    }

    /** An index is opened only once it has every write, so the one that was opened last has them all. Late orders are shut out first. */
    private void recover(Sight sight) {
        turn = host.change(new ReshapeChange.Recover(name, turn, wasFollowerOpenLast(sight)));
        look().ifPresent(now -> open(now.holder()));
    }

    /** A follower that is still open has not given the name back, so it will do without the holder, which may have been deleted. */
    private boolean wasFollowerOpenLast(Sight sight) {
        long known = sight.holder().tenureSoFar().openTurn();
        boolean isOpen = host.survey(sight.follower()).stream()
                .map(ShardStanding::seal)
                .anyMatch(seal -> !seal.isClosed() && seal.openedIn() > known);
        long holder;
        try {
            holder = Math.max(lastOpened(sight.holder()), known);
        } catch (CutlineException | CompletionException e) {
            if (isOpen) {
                return true;
            }
            throw e;
        }
        return lastOpened(sight.follower()) > holder;
    }

    private long lastOpened(IndexInfo index) {
        host.setSeal(index, turn, true);
        return surveyOwn(index).stream()
                .mapToLong(shard -> shard.seal().openedIn())
                .max()
                .orElseThrow();
    }

    /** A new driver counts from the start, so it errs late. */
    private boolean isOverdue(Reshape reshape) {
        keepsSinceNanos = reshape.stage() == Stage.KEEPING
                ? OptionalLong.of(keepsSinceNanos.orElseGet(host::nanoTime))
                : OptionalLong.empty();
        return keepsSinceNanos.stream()
                .anyMatch(since -> Duration.ofNanos(host.nanoTime() - since).toMillis()
                        >= reshape.terms().keepMillis());
    }

    /** Each of the holder's groups has just answered. */
    private void retire(Sight sight) {
        requireAllReplicas(sight.holder(), sight.state());
        ReshapeChange discard = new ReshapeChange.Discard(name, sight.holder().uuid(), Optional.of(turn), false);
        // One that would be refused is not logged again and again.
        discard.applyTo(sight.state());
        host.change(discard);
        host.releaseDeletes(sight.holder());
    }

    private void saveIfDue(Sight sight, Stage next) {
        Progress saved = sight.reshape().progress();
        Copier own = copier.orElseThrow();
        boolean isUrgent = next != sight.reshape().stage() || !own.misfits().equals(saved.misfits());
        boolean hasNews = !own.position().equals(saved.position())
                || !saved.problem().isEmpty()
                || !Followers.of(sight.holder(), sight.state()).orElseThrow().equals(sight.follower());
        if (isUrgent || (hasNews && host.nanoTime() - saveDueNanos >= 0)) {
            long copied = count(host.survey(sight.follower()));
            save(sight, next, new Progress(own.position(), own.misfits(), documents, copied, ""));
        }
    }

    private Progress progress(Sight sight, String problem) {
        Progress saved = sight.reshape().progress();
        return copier.filter(own -> own.misfits().size() <= Copier.MOST_MISFITS)
                .map(own -> new Progress(own.position(), own.misfits(), documents, saved.copied(), problem))
                .orElse(saved.withProblem(problem));
    }

    private void save(Sight sight, Stage next, Progress progress) {
        saveDueNanos = host.nanoTime() + SAVE_EVERY.toNanos();
        host.change(new ReshapeChange.Advance(name, turn, sight.reshape().stage(), next, progress));
        copier.ifPresent(own -> own.noteSaved(progress.position()));
    }

    /** If this fails, the next step meets the same problem. */
    private void report(String problem, boolean stops) {
        try {
            look().filter(now -> now.reshape().turn() == turn && !now.reshape().isInDoubt(now.state()))
                    .filter(now -> now.reshape().stage() != Stage.STOPPED)
                    .filter(now -> stops || host.nanoTime() - saveDueNanos >= 0)
                    .ifPresent(now -> {
                        Progress reached = progress(now, Copier.shortened(problem));
                        if (stops) {
                            LOG.warn("The reshape of index [{}] has stopped: {}", name, problem);
                            save(now, Stage.STOPPED, withFirstMisfits(reached));
                        } else if (!reached.equals(now.reshape().progress())) {
                            save(now, now.reshape().stage(), reached);
                        }
                    });
        } catch (CutlineException | CompletionException e) {
            LOG.debug("Could not record what holds up the reshape of index [{}]: {}", name, problem, e);
        }
    }

    private Progress withFirstMisfits(Progress reached) {
        Map<String, String> first = copier.map(Copier::misfits).orElse(reached.misfits()).entrySet().stream()
                .limit(Copier.MOST_MISFITS)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        return new Progress(reached.position(), first, reached.documents(), reached.copied(), reached.problem());
    }

    private static void require(boolean isStillItsTurn) {
        if (!isStillItsTurn) {
            throw deposed();
        }
    }

    static CutlineException deposed() {
        return ErrorCode.UNAVAILABLE.error("the step took too long, and will be tried again");
    }

    private static long[] numbers(List<ShardStanding> shards) {
        return shards.stream().mapToLong(ShardStanding::seqNo).toArray();
    }

    private static long count(List<ShardStanding> shards) {
        return shards.stream().mapToLong(ShardStanding::documents).sum();
    }
}
