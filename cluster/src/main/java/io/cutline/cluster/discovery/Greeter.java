package io.cutline.cluster.discovery;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.net.transport.AddressedTransport;
import io.cutline.net.transport.NettyTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Sends this node's greetings, from the scheduler's thread, and remembers why seeds did not answer. Its futures complete on that thread. */
final class Greeter {
    static final Rpc<Hello, Hello> GREET = Rpc.of("discovery.greet", Rpc.Lane.CONTROL, Hello.class, Hello.class);

    /** Of a long list of seeds only so many are greeted, except by a node that might be the founder. */
    static final int FEW_SEEDS = 7;

    private final AddressedTransport transport;
    private final Scheduler scheduler;
    private final List<String> seeds;
    private final Supplier<Hello> hello;
    private final Supplier<Duration> patience;

    /** By address, for the seeds whose last greeting failed. */
    private final Map<String, String> silentSeeds = new ConcurrentHashMap<>();

    private int nextSeed;

    Greeter(
            AddressedTransport transport,
            Scheduler scheduler,
            List<String> seeds,
            Supplier<Hello> hello,
            Supplier<Duration> patience) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.seeds = seeds;
        this.hello = hello;
        this.patience = patience;
    }

    /** The answers of the first few seeds, and of more if this node has yet to join and none of those comes before it. */
    CompletableFuture<Map<String, Optional<Hello>>> greetSeeds(boolean joined) {
        List<String> first = seeds.stream().limit(FEW_SEEDS).toList();
        return greet(first).thenCompose(answers -> {
            if (joined
                    || answers.values().stream()
                            .flatMap(Optional::stream)
                            .anyMatch(seed -> seed.name().compareTo(transport.self()) < 0)) {
                return CompletableFuture.completedFuture(answers);
            }
            List<String> rest = new ArrayList<>(seeds.subList(first.size(), seeds.size()));
            // While a seed is silent nobody can found a cluster, and a few more at a time will find one that exists.
            Collections.rotate(rest, -FEW_SEEDS * nextSeed++);
            boolean mayFound = answers.values().stream().allMatch(Optional::isPresent);
            return greet(mayFound ? rest : rest.stream().limit(FEW_SEEDS).toList())
                    .thenApply(more -> {
                        answers.putAll(more);
                        return answers;
                    });
        });
    }

    /** The answers by address, in the order given. It never fails. */
    CompletableFuture<Map<String, Optional<Hello>>> greet(List<String> addresses) {
        return greet(addresses, patience.get());
    }

    CompletableFuture<Map<String, Optional<Hello>>> greet(List<String> addresses, Duration timeout) {
        Map<String, CompletableFuture<Optional<Hello>>> calls = new LinkedHashMap<>();
        addresses.forEach(address -> calls.computeIfAbsent(address, _ -> greet(address, timeout)));
        return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> {
                            Map<String, Optional<Hello>> answers = new LinkedHashMap<>();
                            calls.forEach((address, call) -> answers.put(address, call.join()));
                            return answers;
                        },
                        scheduler);
    }

    private CompletableFuture<Optional<Hello>> greet(String address, Duration timeout) {
        return transport.callAddress(address, GREET, hello.get(), timeout).handle((answer, failure) -> {
            if (failure == null) {
                silentSeeds.remove(address);
            } else if (seeds.contains(address)) {
                silentSeeds.put(
                        address, String.valueOf(CutlineException.of(failure).getMessage()));
            }
            return Optional.ofNullable(answer);
        });
    }

    boolean hasSeedOfOtherVersion() {
        return silentSeeds.values().stream().anyMatch(why -> why.contains(NettyTransport.OTHER_VERSION));
    }

    /** A line for each of the first few seeds that do not answer, with the reason. For any thread. */
    String silence() {
        return silentSeeds.values().stream()
                .sorted()
                .limit(FEW_SEEDS)
                .map(reason -> "\n  " + reason)
                .collect(Collectors.joining());
    }
}
