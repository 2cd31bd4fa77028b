package io.cutline.harness.history;

import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Divides a history by the join key, so that many machines can each check a part. Orders and suppliers that may join are in
 * the same part. Those that can join nothing are dealt out by id.
 */
public record Parts(Dataset data, int count) {

    /** The part of a document as it is first written, and of every version of an order, whose domain never changes. */
    int of(Table table, long id) {
        return of(data.domainNumber(table, id), id);
    }

    /** The part of one version. */
    int of(Write write) {
        return of(data.domainNumber((String) write.values().getFirst()), write.id());
    }

    private int of(int domainNumber, long id) {
        return (int) ((domainNumber < 0 ? id : domainNumber) % count);
    }

    /** Copies to each part's folder all the writes to every document that was ever in it. */
    public void divide(Path logs, List<Path> folders) throws IOException {
        Map<Long, Set<Integer>> partsBySupplier = new ConcurrentHashMap<>();
        WriteLog.forEach(logs, Table.SUPPLIERS, entry -> {
            Write write = entry.write();
            Set<Integer> parts = partsBySupplier.computeIfAbsent(write.id(), _ -> ConcurrentHashMap.newKeySet(1));
            parts.add(of(Table.SUPPLIERS, write.id()));
            if (!write.isDelete()) {
                parts.add(of(write));
            }
        });
        List<WriteLog> copies = new ArrayList<>();
        for (Path folder : folders) {
            copies.add(new WriteLog(folder));
        }
        WriteLog.forEach(
                logs,
                Table.SUPPLIERS,
                entry -> partsBySupplier
                        .get(entry.write().id())
                        .forEach(part -> copies.get(part).applied(entry.write(), entry.shard(), entry.seqNo())));
        WriteLog.forEach(
                logs,
                Table.ORDERS,
                entry -> copies.get(of(Table.ORDERS, entry.write().id()))
                        .applied(entry.write(), entry.shard(), entry.seqNo()));
        for (WriteLog copy : copies) {
            copy.close();
        }
    }
}
