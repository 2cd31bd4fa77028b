package io.cutline.cluster.discovery;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.disk.RosterDisk;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import io.cutline.net.transport.AddressedTransport;
import io.cutline.net.transport.NettyTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's roster and the transport's addresses up to date. It greets the seeds and the voters until the node has joined, and
 * again whenever the metadata has no leader. The leader greets the seeds all the time, so that a wiped seed hears of the cluster.
 */
public final class Discovery implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);
    private static final Duration PAUSE = Duration.ofMillis(200);
    /** A sole voter can check its disk against nobody, so it first listens this long for members that know better. */
    private static final Duration ALONE_AFTER = Duration.ofMillis(1500);

    private static final Duration COMPLAIN_EVERY = Duration.ofSeconds(10);
    /** Sooner for a node with an empty folder, since an operator may have to act. */
    private static final Duration FIRST_COMPLAINT_IF_EMPTY = Duration.ofSeconds(2);

    private final NodeInfo self;
    private final List<String> seeds;
    private final AddressedTransport transport;
    private final RosterDisk folder;
    private final RandomGenerator random;
    private final Greeter greeter;
    private final AddressBook addressBook;
    private final RecentGreetings greetings = new RecentGreetings();
    private final Newcomers newcomers = new Newcomers();
    private final Guides guides = new Guides();
    private final GreetingTurns turns;
    private final Scout scout;
    private final CompletableFuture<Boolean> mayAskSeeds = new CompletableFuture<>();
    private final LevelFloor levelFloor;
    private final UUID process = UUID.randomUUID();
    private final Scheduler thread;
    private final long startNanos;
    private final Map<String, Hello> callers = new ConcurrentHashMap<>();
    private final CompletableFuture<String> refused = new CompletableFuture<>();
    private final CompletableFuture<Void> inCluster = new CompletableFuture<>();
    /** Kept only in memory, so that no restart and no replica of a disk can found a cluster again. */
    private final AtomicInteger requestsToFound = new AtomicInteger();

    private volatile Optional<Roster> roster;
    private volatile boolean checked;
    private volatile boolean awaitsConfirmation;
    private volatile boolean awaitsSeeds;
    private volatile Supplier<Optional<String>> leader = Optional::empty;
    private volatile ClusterState lastState = ClusterState.EMPTY;
    private volatile int unlisted;
    private int roundsAsLeader;
    private boolean metItsCluster;
    private volatile Optional<String> firstSeed = Optional.empty();
    /** Whether this node, at its next start, will have a seed other than itself. */
    private volatile boolean hasOtherSeed;

    private long complainAtNanos;
    private boolean closed;

    /** @param seedsKeptUp whether every node that joins will be among this one's seeds at its next start */
    public Discovery(
            NodeInfo self, List<String> seeds, boolean seedsKeptUp, NettyTransport transport, DataFolder folder)
            throws IOException {
        this(self, seeds, seedsKeptUp, transport, folder, new ThreadScheduler("discovery"), new SplittableRandom());
    }

    /** @param thread is for this alone, which writes to the disk on it */
    public Discovery(
            NodeInfo self,
            List<String> seeds,
            boolean seedsKeptUp,
            AddressedTransport transport,
            RosterDisk folder,
            Scheduler thread,
            RandomGenerator random)
            throws IOException {
        this.thread = thread;
        this.random = random;
        startNanos = thread.nanoTime();
        this.self = self;
        this.seeds = seeds;
        this.transport = transport;
        this.folder = folder;
        hasOtherSeed = seedsKeptUp;
        levelFloor = new LevelFloor(transport.level(), startNanos);
        addressBook = new AddressBook(transport);
        roster = folder.readRoster();
        turns = new GreetingTurns(self.name(), roster.isEmpty());
        scout = new Scout(self.name(), seeds);
        greeter = new Greeter(transport, thread, seeds, this::hello, this::patience);
        complainAtNanos = startNanos + (roster.isEmpty() ? FIRST_COMPLAINT_IF_EMPTY : COMPLAIN_EVERY).toNanos();
        roster.ifPresent(this::join);
        transport.serve(Greeter.GREET, (_, caller) -> {
            // Read first, so that no roster which is adopted meanwhile gets past the check.
            Hello own = hello(guidesFor(caller));
            if (caller.roster().isEmpty() && mustStayAlone()) {
                throw ErrorCode.BAD_REQUEST.error(
                        "node ",
                        self.name(),
                        " at ",
                        self.transport(),
                        " admits no second node while it has no other seed. Restart it with ",
                        caller.address(),
                        " added to its --seeds");
            }
            callers.put(caller.address(), caller);
            newcomers.hear(caller, thread.nanoTime());
            return CompletableFuture.completedFuture(own);
        });
    }

    /**
     * A node that is its own only seed could not tell, on an old or empty disk, that its cluster had grown. It would go on alone, or
     * found another when told to, and what it acknowledged would be lost.
     */
    private boolean mustStayAlone() {
        return !hasOtherSeed
                && roster.filter(known -> known.group().hosts().equals(List.of(self.name())))
                        .isPresent();
    }

    /** Before the start: takes the state that this node's last process stored, which tells how many others may be starting too. */
    public void recall(ClusterState stored) {
        turns.recall(stored);
        unlisted = turns.unlisted(lastState);
    }

    /** How many nodes may be looking for the metadata's leader, though no state that this one has lists them. */
    public int unlisted() {
        return unlisted;
    }

    /** {@code leader} gives the metadata's leader, while this node is in touch with it. */
    public void start(Supplier<Optional<String>> leader) {
        this.leader = leader;
        if (!mayScout()) {
            mayAskSeeds.complete(true);
        }
        thread.execute(this::tick);
    }

    private void tick() {
        CompletableFuture.completedFuture(null).thenCompose(_ -> greetIfDue()).whenComplete((_, failure) -> {
            if (failure != null) {
                LOG.error("A round of greetings failed", failure);
            }
            thread.schedule(PAUSE, this::tick);
        });
    }

    private CompletableFuture<Void> greetIfDue() {
        boolean following =
                leader.get().filter(node -> !node.equals(self.name())).isPresent();
        turns.noteGuided(!guides().isEmpty());
        boolean isItsTurn = turns.next(following, lastState) || (isNeeded() && !mayRest());
        if (refused.isDone() || !isItsTurn) {
            return CompletableFuture.completedFuture(null);
        }
        if (following) {
            return conclude(new DiscoveryRound(hello(), List.of(), takeCallers()), lastState.version() > 0);
        }
        if (mayBeOneOfMany()) {
            return greetOne();
        }
        return mayScout() ? scout() : greetRound();
    }

    private boolean mayScout() {
        boolean mayBeASeed = seeds.contains(self.transport()) || newcomers.count(thread.nanoTime()) > 0;
        return self.traits().isSmall() && !isNeeded() && !mayBeASeed && turns.mayScout(lastState);
    }

    private CompletableFuture<Void> scout() {
        String seed = scout.nextSeed();
        long sentNanos = thread.nanoTime();
        return greeter.greet(List.of(seed), Scout.PATIENCE).thenCompose(answers -> {
            Optional<Hello> answer = answers.get(seed);
            answer.ifPresent(heard -> turns.hearOneOf(scout.seedCount(), heard));
            boolean silent = noteSilence(answers.values(), sentNanos);
            boolean isOneOfMany = turns.unlisted(lastState) > GreetingTurns.FEW;
            mayAskSeeds.complete(!silent && !isOneOfMany);
            return silent
                            || (isOneOfMany
                                    && answer.filter(heard -> scout.mayGoBy(heard, roster))
                                            .isPresent())
                    ? takeTheWordOf(answer)
                    : greetRound();
        });
    }

    /** Whether this node may put further questions to every seed as it starts. It completes within moments, unless a seed is silent. */
    public CompletableFuture<Boolean> mayAskSeeds() {
        return mayAskSeeds.copy();
    }

    /** One that is silent, or has no leader yet, leaves this node to wait for its next turn. */
    private CompletableFuture<Void> takeTheWordOf(Optional<Hello> seed) {
        if (seed.filter(Hello::led).isEmpty()) {
            complainOfWaiting();
            return CompletableFuture.completedFuture(null);
        }
        return actOn(new DiscoveryRound(hello(), List.of(seed, Optional.empty()), takeCallers()));
    }

    /** The nodes through which a seed has said that this one can call the metadata's voters. */
    public List<String> guides() {
        return List.copyOf(guides.own(thread.nanoTime()).keySet());
    }

    private Map<String, String> guidesFor(Hello caller) {
        long nowNanos = thread.nanoTime();
        return leader.get().isEmpty() || caller.led()
                ? Map.of()
                : guides.offerTo(caller, lastState, newcomers.count(nowNanos), nowNanos);
    }

    private void takeGuidesOf(Hello peer) {
        if (lastState.version() == 0
                && self.traits().isSmall()
                && !peer.guides().isEmpty()) {
            peer.guides().forEach(transport::learnIfUnknown);
            guides.take(peer.guides(), thread.nanoTime());
        }
    }

    /**
     * Lets the seeds found a cluster, for this long. Completes once this node is in a cluster, which is an existing one if
     * it hears of any meanwhile.
     */
    public CompletableFuture<Void> found(Duration patience) {
        Optional<Roster> known = roster;
        if (known.isPresent()) {
            return CompletableFuture.failedFuture(ErrorCode.BAD_REQUEST.error(
                    "node ",
                    self.name(),
                    " already belongs to cluster ",
                    known.get().cluster()));
        }
        requestsToFound.incrementAndGet();
        return inCluster
                .copy()
                .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, timeout) -> {
                    requestsToFound.decrementAndGet();
                    if (timeout != null) {
                        throw ErrorCode.UNAVAILABLE.error(
                                "no cluster was founded in time. Every seed must be up, and be in its own --seeds, and those lists must agree.",
                                greeter.silence());
                    }
                    return null;
                });
    }

    /** Such a node never waits for a turn. */
    private boolean isNeeded() {
        return votes() || requestsToFound.get() > 0;
    }

    /** The leader of a crowd greets the seeds about once a second. That is less than a sole voter listens for. */
    private boolean mayRest() {
        return leader.get().isPresent()
                && lastState.nodes().size() > Timings.CROWD
                && ++roundsAsLeader % GreetingTurns.MAX_STRIDE != 0;
    }

    private Duration patience() {
        return isNeeded() ? GreetingTurns.USUAL_PATIENCE : turns.patience(lastState);
    }

    /** Says whether there was silence. */
    private boolean noteSilence(Collection<Optional<Hello>> answers, long sentNanos) {
        boolean silent = answers.stream().noneMatch(Optional::isPresent)
                && thread.nanoTime() - sentNanos > GreetingTurns.USUAL_PATIENCE.toNanos() * 9 / 10;
        turns.greeted(silent);
        return silent;
    }

    private boolean votes() {
        return roster.filter(known -> known.group().isOn(self.name())).isPresent();
    }

    private boolean mayBeOneOfMany() {
        return checked
                && metItsCluster
                && !votes()
                && (lastState.version() == 0 || lastState.nodes().size() >= GreetingTurns.MANY || !guides().isEmpty());
    }

    /** Enough for a node that only waits for the voters to elect a leader, or for news of other voters. */
    private CompletableFuture<Void> greetOne() {
        List<String> addresses = Stream.concat(
                        seeds.stream().limit(Greeter.FEW_SEEDS), roster.orElseThrow().addresses().values().stream())
                .distinct()
                .toList();
        // A new connection costs a small seed more than a greeting does, and guides pass on what the seeds say.
        List<String> ofGuides = List.copyOf(guides.own(thread.nanoTime()).values());
        List<String> among = !ofGuides.isEmpty() && random.nextInt(4) > 0 ? ofGuides : addresses;
        String address = among.get(random.nextInt(among.size()));
        List<Hello> others = takeCallers();
        long sentNanos = thread.nanoTime();
        return greeter.greet(List.of(address)).thenCompose(answers -> {
            noteSilence(answers.values(), sentNanos);
            answers.get(address).ifPresent(turns::hear);
            answers.get(address).ifPresent(others::add);
            return actOn(new DiscoveryRound(hello(), List.of(), others));
        });
    }

    private List<Hello> takeCallers() {
        List<Hello> taken = new ArrayList<>();
        callers.keySet().forEach(address -> taken.add(callers.remove(address)));
        return taken;
    }

    /** The newest roster known. Empty until the one on disk has been checked against the seeds. */
    public Optional<Roster> roster() {
        return checked ? roster : Optional.empty();
    }

    /** The id of the metadata's history that this node is in. */
    public long history() {
        return roster.map(Roster::history).orElse(0L);
    }

    /** Takes this node into another history. Hearsay never does. */
    public synchronized void enter(Roster other) throws IOException {
        if (closed) {
            throw new IOException("the node is stopping");
        }
        folder.writeRoster(other);
        take(other);
    }

    /** The nodes that it has lately heard from in other histories. */
    public List<Stranger> strangers() {
        return roster.map(greetings::strangersTo).orElse(List.of());
    }

    /** Those of the {@link #strangers} that go on after an override which gave up this node. */
    public List<Stranger> successors() {
        return roster.map(greetings::successorsTo).orElse(List.of());
    }

    /** Those of these nodes that answer a greeting as members of this cluster. A node does so in any history, and before it has joined. */
    public CompletableFuture<Set<String>> runningAmong(List<NodeInfo> nodes) {
        return greeter.greet(nodes.stream().map(NodeInfo::transport).toList())
                .thenApply(answers -> nodes.stream()
                        .filter(node -> answers.get(node.transport())
                                .filter(answer -> answer.name().equals(node.name())
                                        && answer.cluster().equals(roster.map(Roster::cluster)))
                                .isPresent())
                        .map(NodeInfo::name)
                        .collect(Collectors.toSet()));
    }

    /** The nodes of this history that have greeted this one, and that no state has listed since. */
    public Set<String> greeters() {
        return addressBook.greeters();
    }

    /** Why this node waits for an upgrade of its peers, for its seeds or for {@link #confirmAlone}, if it does. */
    public Optional<String> doubt() {
        return levelFloor.doubt().or(this::doubtOfDisk);
    }

    private Optional<String> doubtOfDisk() {
        if (awaitsSeeds && !checked) {
            return Optional.of(
                    "this node waits for every seed of " + seeds
                            + ", since its disk may be from before the cluster grew. "
                            + "Start them, or mend the network. Only if some are gone for good, restart it without those in --seeds");
        }
        return Optional.of(
                        "this node is its own only seed, on a folder of an earlier version, which may be from before its "
                                + "cluster grew. If there are other nodes, restart it with them in --seeds. "
                                + "If there are none, run: cutline admin confirm-alone --http " + self.http())
                .filter(_ -> awaitsConfirmation);
    }

    /** For an operator: says that the cluster has not grown since the time of this disk, and that no earlier build is left running in it. */
    public void confirmAlone() throws IOException {
        folder.vouch();
        levelFloor.confirmAlone();
    }

    /** Completes, with the reason, if this node must not take part. */
    public CompletableFuture<String> refused() {
        return refused;
    }

    /** Takes in a new state. */
    public void update(ClusterState state) {
        addressBook.list(state.nodes());
        if (seeds.size() == 1 && lastState.nodes().size() < 2 && state.nodes().size() >= 2) {
            LOG.warn(
                    "The cluster has several nodes and one seed. If that seed returns with a disk from its time alone while "
                            + "the rest are down, it will go on without them. Give it their addresses too, in --seeds");
        }
        lastState = state;
        thread.execute(() -> adopt(Roster.of(state)));
    }

    private CompletableFuture<Void> greetRound() {
        boolean joined = lastState.version() > 0;
        long sentNanos = thread.nanoTime();
        return greeter.greetSeeds(joined).thenCompose(bySeed -> {
            noteSilence(bySeed.values(), sentNanos);
            List<Optional<Hello>> answers = List.copyOf(bySeed.values());
            List<Hello> others = takeCallers();
            List<String> voters = Stream.concat(
                            Stream.of(hello()),
                            Stream.concat(others.stream(), answers.stream().flatMap(Optional::stream)))
                    .flatMap(Hello::votersAddresses)
                    .filter(address -> !bySeed.containsKey(address))
                    .toList();
            return greeter.greet(voters).thenCompose(byVoter -> {
                byVoter.values().forEach(answer -> answer.ifPresent(others::add));
                return conclude(new DiscoveryRound(hello(), answers, others), joined);
            });
        });
    }

    private CompletableFuture<Void> conclude(DiscoveryRound round, boolean joined) {
        firstSeed = round.firstSeed().or(() -> firstSeed);
        hasOtherSeed = hasOtherSeed || round.hasOtherSeed();
        turns.hear(round);
        if (!joined) {
            round.refusal().or(() -> needOfSeeds(round)).ifPresent(refused::complete);
            complainOfWaiting();
        }
        return refused.isDone() ? CompletableFuture.completedFuture(null) : actOn(round);
    }

    /**
     * An older build let a sole seed grow. Only more seeds make it safe to start later on a disk from its time alone. One that may be
     * the only voter is spared, since it would wait for each of those seeds, and they may be gone for good.
     */
    private Optional<String> needOfSeeds(DiscoveryRound round) {
        return roster.filter(known -> !hasOtherSeed
                        && round.everySeedAnswered()
                        && !known.group().mayBeAloneOn(self.name()))
                .map(known -> Stream.concat(Stream.of(self.transport()), known.addresses().values().stream())
                        .distinct()
                        .collect(Collectors.joining(",")))
                .map(list ->
                        "this node is its own only seed, but its cluster has grown. Start it with --seeds=" + list);
    }

    private CompletableFuture<Void> actOn(DiscoveryRound round) {
        unlisted = turns.unlisted(lastState);
        List<Hello> peers = round.cluster().map(round::peersIn).orElse(List.of());
        if (!levelFloor.admits(round, peers, greeter.hasSeedOfOtherVersion(), thread.nanoTime())) {
            return CompletableFuture.completedFuture(null);
        }
        metItsCluster = metItsCluster || !peers.isEmpty();
        greetings.hear(peers, thread.nanoTime());
        for (Hello peer : peers) {
            if (roster.map(peer::sharesHistoryWith).orElse(true)) {
                addressBook.greetedBy(peer);
                takeGuidesOf(peer);
                peer.roster().ifPresent(this::adopt);
            }
        }
        return settleDisputes().thenRun(() -> foundOrCheck(round));
    }

    private void foundOrCheck(DiscoveryRound round) {
        round.founding().filter(founded -> hasListenedEnough(founded, round)).ifPresent(founded -> {
            LOG.info(
                    "Founding cluster {} with voters {}",
                    founded.cluster(),
                    founded.group().members());
            adopt(founded);
            if (roster.isPresent()) {
                transport.level().raiseTo(transport.level().newest());
            }
        });
        if (!checked) {
            check(round);
        }
    }

    private void check(DiscoveryRound round) {
        awaitsSeeds = !round.everySeedAnswered()
                && roster.filter(known -> !hasListenedEnough(known, round)).isPresent();
        Optional<Roster> unopposed =
                roster.filter(known -> hasListenedEnough(known, round) && !greetings.haveReplaced(known));
        awaitsConfirmation = !hasOtherSeed
                && unopposed
                        .filter(known -> known.group().mayBeAloneOn(self.name()))
                        .isPresent()
                && !folder.isVouchedFor();
        if (unopposed.isPresent() && !awaitsConfirmation) {
            try {
                folder.vouch();
            } catch (IOException e) {
                LOG.warn("Could not record that this disk was checked against the seeds: {}", e.toString());
            }
            checked = true;
        }
    }

    private CompletableFuture<Void> settleDisputes() {
        List<AddressBook.Dispute> disputes = addressBook.disputes();
        return greeter.greet(disputes.stream().map(AddressBook.Dispute::listed).toList())
                .thenAccept(answers -> disputes.forEach(dispute -> addressBook.settle(
                        dispute,
                        answers.get(dispute.listed())
                                .filter(answer ->
                                        roster.filter(answer::sharesHistoryWith).isPresent()))));
    }

    /** A roster that names this node alone may be from before the cluster grew, which a silent seed might know. */
    private boolean hasListenedEnough(Roster known, DiscoveryRound round) {
        return !known.group().mayBeAloneOn(self.name())
                || (round.everySeedAnswered() && thread.nanoTime() - startNanos > ALONE_AFTER.toNanos());
    }

    private synchronized void adopt(Roster heard) {
        if (closed
                || roster.filter(known -> !heard.sharesHistoryWith(known) || !heard.isNewerThan(known))
                        .isPresent()) {
            return;
        }
        try {
            if (roster.filter(known -> known.group().equals(heard.group())
                            && known.addresses().equals(heard.addresses()))
                    .isEmpty()) {
                folder.writeRoster(heard);
            }
        } catch (IOException e) {
            LOG.warn("Could not record the metadata's voters: {}", e.toString());
            if (roster.isEmpty()) {
                // An old roster is only a poor hint, but a node must never forget that it joined.
                return;
            }
        }
        take(heard);
    }

    private void join(Roster known) {
        transport.joinHistory(known.history());
        transport.joinCluster(known.cluster());
    }

    private void take(Roster heard) {
        if (roster.filter(heard::sharesHistoryWith).isEmpty()) {
            join(heard);
        }
        heard.addresses().forEach(transport::learnIfUnknown);
        roster = Optional.of(heard);
        inCluster.complete(null);
    }

    private void complainOfWaiting() {
        if (thread.nanoTime() - complainAtNanos < 0) {
            return;
        }
        complainAtNanos = thread.nanoTime() + COMPLAIN_EVERY.toNanos();
        if (awaitsConfirmation || levelFloor.doubt().isPresent()) {
            doubt().ifPresent(why -> LOG.warn("Waiting, since {}", why));
        } else if (roster.isEmpty()) {
            LOG.warn(
                    "This node's data folder is empty, and it has heard of no cluster. If it belongs to one, start that cluster's "
                            + "other nodes, and it will join them. Only if the cluster is new, start every seed and then run, "
                            + "once: cutline admin init --http {}{}",
                    self.http(),
                    greeter.silence());
        } else if (!metItsCluster && greeter.hasSeedOfOtherVersion()) {
            LOG.warn(
                    "This build cannot join the seeds' build. Go back to theirs, or stop every node and start all with one.{}",
                    greeter.silence());
        } else if (successors().isEmpty()) {
            LOG.warn(
                    "Still waiting for {}.{}",
                    checked
                            ? "a leader among " + roster.orElseThrow().group().members()
                            : "every seed, since this disk may be from before the cluster grew",
                    greeter.silence());
        }
    }

    private Hello hello() {
        return hello(Map.of());
    }

    private Hello hello(Map<String, String> guidesForCaller) {
        Optional<Roster> known = roster;
        List<String> voters = known.map(Roster::group).map(GroupInfo::hosts).orElse(List.of());
        return new Hello(
                self.name(),
                process,
                self.transport(),
                known,
                requestsToFound.get() > 0,
                firstSeed,
                addressBook.claimedBy(voters),
                leader.get().isPresent(),
                self.http(),
                newcomers.count(thread.nanoTime()),
                transport.level().inForce(),
                transport.level().newest(),
                guidesForCaller,
                transport.level().skipsNine());
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (thread instanceof ThreadScheduler own) {
            own.close();
        }
    }
}
