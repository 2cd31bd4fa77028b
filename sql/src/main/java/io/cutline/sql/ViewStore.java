package io.cutline.sql;

import io.cutline.core.ErrorCode;
import io.cutline.metadata.ViewChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where committed changes to saved views go. */
public interface ViewStore {
    ViewStore NONE = _ -> CompletableFuture.failedFuture(ErrorCode.UNSUPPORTED.error("this session cannot save views"));

    /** Makes all the changes or none. Completes once no node goes by the views as they were. */
    CompletableFuture<Void> change(List<ViewChange> changes);
}
