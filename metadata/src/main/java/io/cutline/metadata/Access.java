package io.cutline.metadata;

import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import java.util.EnumMap;
import java.util.Map;

/** A user's own rights together with those of its roles, and the strictest of their limits. */
public record Access(Rights rights, Map<Limit.Resource, Limit> limits) {
    /** A role that is not among {@code roles} counts for nothing. */
    public static Access of(User user, Map<String, Role> roles) {
        Rights rights = user.rights();
        Map<Limit.Resource, Limit> limits = new EnumMap<>(Limit.Resource.class);
        for (String name : user.roles()) {
            Role role = roles.getOrDefault(name, Role.EMPTY);
            rights = role.suspended() ? rights : rights.plus(role.rights());
            role.limits()
                    .forEach((resource, value) -> limits.merge(resource, new Limit(resource, value, name), Limit::or));
        }
        return new Access(rights, limits);
    }
}
