package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import io.cutline.core.cpu.Team;
import io.cutline.metadata.Access;
import io.cutline.metadata.Role;
import io.cutline.metadata.User;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TeamOfUserTest {
    private static final Map<String, Role> ROLES = Map.of(
            "everyone", new Role(Rights.NONE, Map.of(Limit.Resource.CPU_SHARE, 1L)),
            "panels", new Role(Rights.NONE, Map.of(Limit.Resource.CPU_SHARE, 3L)),
            "clerks", new Role(Rights.NONE, Map.of(Limit.Resource.CONCURRENT_QUERIES, 3L)));

    private static Team teamOf(String name, String... roles) {
        Access access = Access.of(new User("", Rights.NONE, Set.of(roles), false), ROLES);
        return new Caller(name, access::rights, () -> true, access::limits, Audit.NONE).team("any");
    }

    @Test
    void theLargestShareDecidesAndWithoutOneAUserIsAlone() {
        assertThat(teamOf("ana", "everyone", "panels"))
                .isEqualTo(teamOf("bo", "panels"))
                .isEqualTo(Team.Kind.ROLE.named("panels", 3));
        assertThat(teamOf("ana", "clerks")).isEqualTo(Team.Kind.USER.named("ana", 1));
    }
}
