package io.cutline.harness.workload;

import java.util.List;

/** Made-up names of companies, for data that people read. The first 3,840 all differ. */
final class CompanyNames {
    private static final List<String> BEGINNINGS = List.of(
            "Aldr", "Brenv", "Corv", "Drov", "Elsk", "Fenr", "Galv", "Hald", "Isk", "Jorv", "Kesv", "Lurn", "Morv",
            "Nesk", "Orv", "Pelk", "Quen", "Rusk", "Tarv", "Welk");
    private static final List<String> ENDINGS = List.of(
            "adale", "amere", "andor", "astead", "avik", "ellan", "embry", "enholt", "erwick", "esund", "imark", "inde",
            "iquay", "ombe", "ondal", "umbra");
    private static final List<String> TRADES = List.of(
            "Bearings",
            "Cables",
            "Castings",
            "Coatings",
            "Fasteners",
            "Freight",
            "Glass",
            "Optics",
            "Packaging",
            "Pumps",
            "Textiles",
            "Timber");
    private static final int ALL = BEGINNINGS.size() * ENDINGS.size() * TRADES.size();

    /** Shares no factor with {@link #ALL}, so it only changes the order, and neighbours look unrelated. */
    private static final long STRIDE = 1_487;

    private CompanyNames() {}

    static String of(int number) {
        int place = (int) (number * STRIDE % ALL);
        int stem = place / TRADES.size();
        return BEGINNINGS.get(stem % BEGINNINGS.size()) + ENDINGS.get(stem / BEGINNINGS.size()) + " "
                + TRADES.get(place % TRADES.size());
    }
}
