package io.cutline.cluster.state;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Tag;
import java.util.Map;
import java.util.TreeMap;

/** One action on one alias of one index. */
public record AliasChange(Kind kind, String index, String alias) {
    public enum Kind {
        @Tag(0)
        ADD,
        /** Adds it, and makes this the index that takes its writes, should it name several. */
        @Tag(1)
        ADD_FOR_WRITES,
        @Tag(2)
        REMOVE
    }

    public IndexInfo applyTo(IndexInfo old) {
        Map<String, Boolean> aliases = new TreeMap<>(old.aliases());
        if (kind != Kind.REMOVE) {
            aliases.put(alias, kind == Kind.ADD_FOR_WRITES);
        } else if (aliases.remove(alias) == null) {
            throw ErrorCode.ALIAS_NOT_FOUND.error("index [", index, "] has no alias [", alias, "]");
        }
        return old.withAliases(aliases, old.aliasedIn());
    }
}
