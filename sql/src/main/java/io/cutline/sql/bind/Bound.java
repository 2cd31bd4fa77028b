package io.cutline.sql.bind;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.SavedView;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.SubqueryRisk;
import java.util.List;
import java.util.Map;

/**
 * A query whose names and types are resolved, and whose subqueries have become joins.
 *
 * <p>What varies between runs comes as further parameters after the statement's own: first the time, which replaces {@code
 * now()}, and then the value of each of {@code settings}.
 *
 * @param indices every index that the query names, as it was when bound
 * @param aliases those that the query names, each with its index
 * @param views those whose queries it holds. Their indices and aliases count as its own
 * @param usesZone whether it holds only in the time zone in which it was bound
 * @param hasBareIndex whether it names an index without its schema
 * @param readsCatalog whether it holds rows of the system catalog, which are one caller's and of one moment
 */
public record Bound(
        Node rows,
        List<Column> columns,
        List<Type> parameterTypes,
        List<String> settings,
        List<IndexInfo> indices,
        Map<String, String> aliases,
        List<SavedView> views,
        boolean usesZone,
        boolean hasBareIndex,
        boolean readsCatalog,
        List<Effect> effects,
        SubqueryRisk subqueryRisk) {
    /** Before the name of a setting that is NULL if it does not exist. */
    public static final String OR_NULL = "\0?";

    /** In place of a setting's name: a text that is new in each run. */
    public static final String SEED = "\0seed";
}
