package io.cutline.metadata;

import io.cutline.core.ErrorCode;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One action on one alias of one index.
 *
 * @param added empty to remove the alias
 */
public record AliasChange(Optional<AliasWrites> added, String index, String alias) {
    public IndexInfo applyTo(IndexInfo old) {
        Map<String, AliasWrites> aliases = new TreeMap<>(old.aliases());
        if (added.isPresent()) {
            aliases.put(alias, added.get());
        } else if (aliases.remove(alias) == null) {
            throw ErrorCode.ALIAS_NOT_FOUND.error("index [", index, "] has no alias [", alias, "]");
        }
        return old.withAliases(aliases, old.aliasedIn());
    }
}
