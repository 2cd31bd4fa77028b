package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.wire.Since;
import java.util.List;

/**
 * The columns that a selection of classes uses, without any of its constants.
 *
 * @param columns those of its axes
 * @param filtered those of them that its filter has, by which its rows are counted
 */
@Since(value = 10, early = true)
public record ClassShape(List<Column> columns, List<Column> filtered) {}
