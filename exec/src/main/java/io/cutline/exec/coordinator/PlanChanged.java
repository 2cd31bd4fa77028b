package io.cutline.exec.coordinator;

/** Ends the run of a plan that another has replaced. */
final class PlanChanged extends RuntimeException {
    private static final long serialVersionUID = 1;

    PlanChanged() {
        super(null, null, false, false);
    }
}
