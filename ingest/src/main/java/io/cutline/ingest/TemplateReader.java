package io.cutline.ingest;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.IndexTemplate;
import java.util.List;

/** Says what templates make of an index. They are stored as their clients' JSON, whose dialect the server knows. */
public interface TemplateReader {
    record NewIndex(IndexSettings settings, Mapping mapping, List<AliasChange> aliases) {}

    /** @param templates those that apply to the name, in the order in which they are laid over one another */
    NewIndex read(String name, List<IndexTemplate> templates);
}
