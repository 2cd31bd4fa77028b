package io.cutline.snapshot.archive;

import io.cutline.metadata.IndexTemplate;
import io.cutline.metadata.SavedView;
import java.util.List;

/** What a snapshot holds of the metadata, beside its indices. */
public record Definitions(List<IndexTemplate> templates, List<SavedView> views) {}
