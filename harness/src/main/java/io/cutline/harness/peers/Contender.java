package io.cutline.harness.peers;

import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.Write;
import java.util.List;

/** An engine that has the benchmark's rows. */
interface Contender extends AutoCloseable {
    /** For one thread at a time. */
    interface Client extends AutoCloseable {
        /** @param rows as for {@link Session#run} */
        void ask(Query query, List<List<String>> rows);

        @Override
        void close();
    }

    /** It answers with one thread where it has the choice, which takes the least CPU. */
    Client connect();

    /** How many clients fill so many cores. */
    int clientsFor(int cores);

    /** Lets it find its fastest way to answer queries such as these. */
    default void tune(List<Query> queries) {}

    /** Called before the first write. Clients that connect later must be exact beside writes. */
    default void goLive() {}

    /** Applies one second's writes, in about a second at most if it can. */
    void write(List<Write> writes);

    /** Returns once queries see every write. */
    default void settle() {}

    /** The process whose CPU time counts. */
    ProcessHandle process();

    @Override
    default void close() {}
}
