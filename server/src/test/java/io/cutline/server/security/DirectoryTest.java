package io.cutline.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cutline.cluster.meta.Logins;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Rights;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.Admin;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DirectoryTest {
    private ClusterState state = ClusterState.EMPTY.withVersion(1);

    private final MetadataView catalog = new MetadataView() {
        @Override
        public ClusterState state() {
            return state;
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return CompletableFuture.completedFuture(state);
        }
    };

    /** A node that is cut off may have a user of that name whose deletion has yet to be acknowledged. */
    @Test
    void aNewUserIsAcknowledgedOnlyOnceEveryLeaseHasTheLastRevocation() {
        var change = new AccessChange.PutUser(
                "ana", AccessChange.Expect.ANYTHING, Optional.of("hash"), Optional.of(Rights.NONE), Optional.empty());
        List<Long> awaited = new ArrayList<>();
        SimNode node = new Simulation(1).start("n0");
        Logins logins = new Logins(node, node, catalog, version -> {
            awaited.add(version);
            return CompletableFuture.completedFuture(null);
        });
        Admin admin = Reflection.newProxy(Admin.class, (_, _, _) -> {
            state = change.applyTo(state).withVersion(2);
            return CompletableFuture.completedFuture(null);
        });
        Users users =
                new Users(new FirstUser("admin", Verifier.of("first password").format()), catalog, logins);

        new Directory(users, admin).change(Caller.UNRESTRICTED, List.of(change));

        assertThat(awaited).containsExactly(2L);
    }
}
