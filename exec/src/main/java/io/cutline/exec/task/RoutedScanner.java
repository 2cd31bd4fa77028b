package io.cutline.exec.task;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A scan with a list of document ids. An id says which shard holds it, and a shard pays a seek for each id that it is
 * given, so each is given only its own.
 */
final class RoutedScanner implements Scanner {
    private final Map<Integer, Scanner> byShard = new HashMap<>();

    private RoutedScanner(ShardStore store, Fragment.Target target, ScanSpec spec, int list) {
        ScanSpec.Terms ids = spec.terms().get(list);
        Map<Integer, List<String>> idsByShard = new HashMap<>();
        for (int i = 0; i < ids.values().size(); i++) {
            String id = (String) ids.values().get(i);
            idsByShard
                    .computeIfAbsent(IndexInfo.shardOf(id, target.shards()), _ -> new ArrayList<>())
                    .add(id);
        }
        idsByShard.forEach((shard, own) -> {
            List<ScanSpec.Terms> terms = new ArrayList<>(spec.terms());
            terms.set(list, new ScanSpec.Terms(ids.column(), Vector.of(Type.TEXT, own)));
            byShard.put(shard, ofStore(store, target, spec.withTerms(terms)));
        });
    }

    /** The store's own scanner, unless the scan has a list of ids. */
    static Scanner of(ShardStore store, Fragment.Target target, ScanSpec spec) {
        for (int list = 0; list < spec.terms().size(); list++) {
            if (spec.columns().get(spec.terms().get(list).column()).isId()) {
                return new RoutedScanner(store, target, spec, list);
            }
        }
        return ofStore(store, target, spec);
    }

    private static Scanner ofStore(ShardStore store, Fragment.Target target, ScanSpec spec) {
        return target.pin().isPresent()
                ? store.pinnedScanner(target.index(), spec)
                : store.scanner(target.index(), spec);
    }

    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        Scanner scanner = byShard.get(reader.shard());
        return scanner == null ? 0 : scanner.scan(reader, afterSeqNo, sink);
    }

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
        AtomicBoolean wanted = new AtomicBoolean(true);
        Pages pages = new Pages() {
            @Override
            public boolean accept(Batch rows, long throughSeqNo) {
                wanted.set(sink.accept(rows));
                return wanted.get();
            }

            @Override
            public MemoryAccount memory() {
                return sink.memory();
            }
        };
        long visited = 0;
        for (int i = 0; i < readers.size() && wanted.get(); i++) {
            visited += scan(readers.get(i), -1, pages);
        }
        return visited;
    }

    @Override
    public long estimate(List<ShardReader> readers) {
        return readers.stream()
                .filter(reader -> byShard.containsKey(reader.shard()))
                .mapToLong(reader -> byShard.get(reader.shard()).estimate(List.of(reader)))
                .sum();
    }
}
