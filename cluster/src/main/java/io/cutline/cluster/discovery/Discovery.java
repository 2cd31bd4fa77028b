package io.cutline.cluster.discovery;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.Roster;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.net.state.ClusterState;
import io.cutline.net.state.GroupInfo;
import io.cutline.net.state.NodeInfo;
import io.cutline.net.transport.NettyTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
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
    private static final Rpc<Hello, Hello> GREET =
            Rpc.of("discovery.greet", Rpc.Lane.CONTROL, Hello.class, Hello.class);
    private static final Duration GREET_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PAUSE = Duration.ofMillis(200);
    /** A sole voter can check its disk against nobody, so it first listens this long for members that know better. */
    private static final Duration ALONE_AFTER = Duration.ofMillis(1500);

    private static final Duration COMPLAIN_EVERY = Duration.ofSeconds(10);
    /** Sooner for a node with an empty folder, since an operator may have to act. */
    private static final Duration FIRST_COMPLAINT_IF_EMPTY = Duration.ofSeconds(2);
    /** Of a long list of seeds only so many are greeted, except by a node that might be the founder. */
    private static final int FEW_SEEDS = 7;

    private final NodeInfo self;
    private final List<String> seeds;
    private final NettyTransport transport;
    private final DataFolder folder;
    private final AddressBook addressBook;
    private final RecentGreetings greetings = new RecentGreetings();
    private final Newcomers newcomers = new Newcomers();
    private final GreetingTurns turns;
    private final UUID process = UUID.randomUUID();
    private final ThreadScheduler thread = new ThreadScheduler("discovery");
    private final long startNanos = thread.nanoTime();
    private final Map<String, Hello> callers = new ConcurrentHashMap<>();
    private final CompletableFuture<String> refused = new CompletableFuture<>();
    private final CompletableFuture<Void> inCluster = new CompletableFuture<>();
    /** Kept only in memory, so that no restart and no replica of a disk can found a cluster again. */
    private final AtomicInteger requestsToFound = new AtomicInteger();
    /** By address, for the seeds whose last greeting failed. */
    private final Map<String, String> silentSeeds = new ConcurrentHashMap<>();

    private volatile Optional<Roster> roster;
    private volatile boolean checked;
    private volatile boolean awaitsConfirmation;
    private volatile Supplier<Optional<String>> leader = Optional::empty;
    private volatile ClusterState lastState = ClusterState.EMPTY;
    private int nextSeed;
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
        this.self = self;
        this.seeds = seeds;
        this.transport = transport;
        this.folder = folder;
        hasOtherSeed = seedsKeptUp;
        addressBook = new AddressBook(transport);
        roster = folder.readRoster();
        turns = new GreetingTurns(self.name());
        complainAtNanos = startNanos + (roster.isEmpty() ? FIRST_COMPLAINT_IF_EMPTY : COMPLAIN_EVERY).toNanos();
        roster.ifPresent(this::join);
        transport.serve(GREET, (_, caller) -> {
            // Read first, so that no roster which is adopted meanwhile gets past the check.
            Hello own = hello();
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

    /** {@code leader} gives the metadata's leader, while this node is in touch with it. */
    public void start(Supplier<Optional<String>> leader) {
        this.leader = leader;
        thread.repeat(PAUSE, () -> {
            boolean following =
                    leader.get().filter(node -> !node.equals(self.name())).isPresent();
            boolean isItsTurn = turns.next(following, lastState) || votes() || requestsToFound.get() > 0;
            if (!refused.isDone() && isItsTurn) {
                if (!following && mayBeOneOfMany()) {
                    greetOne();
                } else {
                    greetRound(following);
                }
            }
        });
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
                                silence());
                    }
                    return null;
                });
    }

    private boolean votes() {
        return roster.filter(known -> known.group().isOn(self.name())).isPresent();
    }

    private boolean mayBeOneOfMany() {
        return checked
                && metItsCluster
                && !votes()
                && (lastState.version() == 0 || lastState.nodes().size() >= GreetingTurns.MANY);
    }

    /** Enough for a node that only waits for the voters to elect a leader, or for news of other voters. */
    private void greetOne() {
        List<String> addresses = Stream.concat(
                        seeds.stream().limit(FEW_SEEDS), roster.orElseThrow().addresses().values().stream())
                .distinct()
                .toList();
        String address = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
        List<Hello> others = takeCallers();
        greet(address).join().ifPresent(others::add);
        actOn(new DiscoveryRound(hello(), List.of(), others));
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

    /** The nodes of this history that have greeted this one, and that no state has listed since. */
    public Set<String> greeters() {
        return addressBook.greeters();
    }

    /** Why this node waits for {@link #confirmAlone}, if it does. */
    public Optional<String> doubt() {
        return Optional.of(
                        "this node is its own only seed, on a folder of an earlier version, which may be from before its "
                                + "cluster grew. If there are other nodes, restart it with them in --seeds. "
                                + "If there are none, run: cutline admin confirm-alone --http " + self.http())
                .filter(_ -> awaitsConfirmation);
    }

    /** For an operator: says that the cluster has not grown since the time of this disk. */
    public void confirmAlone() throws IOException {
        folder.vouch();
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

    private void greetRound(boolean following) {
        boolean joined = lastState.version() > 0;
        Map<String, Optional<Hello>> bySeed = following ? Map.of() : greetSeeds(joined);
        List<Optional<Hello>> answers = List.copyOf(bySeed.values());
        List<String> asked = List.copyOf(bySeed.keySet());
        List<Hello> others = takeCallers();
        if (!following) {
            List<String> voters = Stream.concat(
                            Stream.of(hello()),
                            Stream.concat(others.stream(), answers.stream().flatMap(Optional::stream)))
                    .flatMap(Hello::votersAddresses)
                    .distinct()
                    .filter(address -> !asked.contains(address))
                    .toList();
            greet(voters).forEach(answer -> answer.ifPresent(others::add));
        }
        DiscoveryRound round = new DiscoveryRound(hello(), answers, others);
        firstSeed = round.firstSeed().or(() -> firstSeed);
        hasOtherSeed = hasOtherSeed || round.hasOtherSeed();
        turns.hear(round);
        if (!joined) {
            round.refusal().or(() -> needOfSeeds(round)).ifPresent(refused::complete);
            complainOfWaiting();
        }
        if (!refused.isDone()) {
            actOn(round);
        }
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

    /** The answers of the first few seeds, and of more if this node has yet to join and none of those comes before it. */
    private Map<String, Optional<Hello>> greetSeeds(boolean joined) {
        Map<String, Optional<Hello>> answers = new LinkedHashMap<>();
        List<String> first = seeds.stream().limit(FEW_SEEDS).toList();
        greetInto(answers, first);
        if (!joined
                && answers.values().stream()
                        .flatMap(Optional::stream)
                        .noneMatch(seed -> seed.name().compareTo(self.name()) < 0)) {
            List<String> rest = new ArrayList<>(seeds.subList(first.size(), seeds.size()));
            // While a seed is silent nobody can found a cluster, and a few more at a time will find one that exists.
            Collections.rotate(rest, -FEW_SEEDS * nextSeed++);
            boolean mayFound = answers.values().stream().allMatch(Optional::isPresent);
            greetInto(answers, mayFound ? rest : rest.stream().limit(FEW_SEEDS).toList());
        }
        return answers;
    }

    private void greetInto(Map<String, Optional<Hello>> answers, List<String> addresses) {
        Iterator<Optional<Hello>> heard = greet(addresses).iterator();
        addresses.forEach(address -> answers.put(address, heard.next()));
    }

    private void actOn(DiscoveryRound round) {
        List<Hello> peers = round.cluster().map(round::peersIn).orElse(List.of());
        metItsCluster = metItsCluster || !peers.isEmpty();
        greetings.hear(peers, thread.nanoTime());
        for (Hello peer : peers) {
            transport.level().raiseTo(peer.level());
            if (roster.map(peer::sharesHistoryWith).orElse(true)) {
                addressBook.greetedBy(peer);
                peer.roster().ifPresent(this::adopt);
            }
        }
        settleDisputes();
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
        if (!checked && !mayBeAheadOfItsCluster(round)) {
            check(round);
        }
    }

    /** If the others still speak an earlier version, they will not have this node. Its folder must then stay one that their build opens. */
    private boolean mayBeAheadOfItsCluster(DiscoveryRound round) {
        boolean mayYetBeRefused =
                !round.everySeedAnswered() && thread.nanoTime() - startNanos < COMPLAIN_EVERY.toNanos();
        return !folder.isStamped() && !metItsCluster && (mayYetBeRefused || hasSeedOfOtherVersion());
    }

    private boolean hasSeedOfOtherVersion() {
        return silentSeeds.values().stream().anyMatch(why -> why.contains(NettyTransport.OTHER_VERSION));
    }

    private void check(DiscoveryRound round) {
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

    private void settleDisputes() {
        List<AddressBook.Dispute> disputes = addressBook.disputes();
        Iterator<Optional<Hello>> answers = greet(
                        disputes.stream().map(AddressBook.Dispute::listed).toList())
                .iterator();
        disputes.forEach(dispute -> addressBook.settle(
                dispute,
                answers.next()
                        .filter(answer ->
                                roster.filter(answer::sharesHistoryWith).isPresent())));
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
        join(heard);
        heard.addresses().forEach(transport::learnIfUnknown);
        roster = Optional.of(heard);
        inCluster.complete(null);
    }

    private List<Optional<Hello>> greet(List<String> addresses) {
        List<CompletableFuture<Optional<Hello>>> answers =
                addresses.stream().map(this::greet).toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<Optional<Hello>> greet(String address) {
        return transport.callAddress(address, GREET, hello(), GREET_TIMEOUT).handle((answer, failure) -> {
            if (failure == null) {
                silentSeeds.remove(address);
            } else if (seeds.contains(address)) {
                silentSeeds.put(
                        address, String.valueOf(CutlineException.of(failure).getMessage()));
            }
            return Optional.ofNullable(answer);
        });
    }

    private void complainOfWaiting() {
        if (thread.nanoTime() - complainAtNanos < 0) {
            return;
        }
        complainAtNanos = thread.nanoTime() + COMPLAIN_EVERY.toNanos();
        if (roster.isEmpty()) {
            LOG.warn(
                    "This node's data folder is empty, and it has heard of no cluster. If it belongs to one, start that cluster's "
                            + "other nodes, and it will join them. Only if the cluster is new, start every seed and then run, "
                            + "once: cutline admin init --http {}{}",
                    self.http(),
                    silence());
        } else if (awaitsConfirmation) {
            doubt().ifPresent(why -> LOG.warn("Waiting, since {}", why));
        } else if (!metItsCluster && hasSeedOfOtherVersion()) {
            LOG.warn(
                    "This build cannot join the seeds' build. Go back to theirs, or stop every node and start all with one.{}",
                    silence());
        } else if (successors().isEmpty()) {
            LOG.warn(
                    "Still waiting for {}.{}",
                    checked
                            ? "a leader among " + roster.orElseThrow().group().members()
                            : "every seed, since this disk may be from before the cluster grew",
                    silence());
        }
    }

    /** A line for each of the first few seeds that do not answer, with the reason. */
    private String silence() {
        return silentSeeds.values().stream()
                .sorted()
                .limit(FEW_SEEDS)
                .map(reason -> "\n  " + reason)
                .collect(Collectors.joining());
    }

    private Hello hello() {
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
                transport.level().inForce());
    }

    @Override
    public synchronized void close() {
        closed = true;
        thread.close();
    }
}
