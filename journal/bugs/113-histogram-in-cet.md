# A histogram in CET had no summer time

**Found by** a model's independent test of feeds and searches, beside OpenSearch 3.9.

**Cause.** SQL took the zone's name for the fixed abbreviation.

**Fix.** `DateBuckets` passes `Zones.unambiguousName`.

**Test.** `SearchTest` and its `SearchMeanings`, which compare with a real OpenSearch.

**Left.** Nothing known.
