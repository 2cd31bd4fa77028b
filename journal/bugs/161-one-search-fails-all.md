# One unmapped field failed a whole `_msearch`

**Found by** a model's independent test.

**How it showed.** All its searches got one 409, which said that a field had changed since the cut.

**Cause.** `Targets.use` noted a field as checked before it refused it. The check at the cut then found that field unmapped, and began the request again, five times.

**Fix.** A field is noted as checked once it has passed.

**Test.** `SearchTest.aSearchOfAnUnmappedFieldFailsAlone`, `repro/fixed/one_unmapped_field_fails_a_whole_msearch.py`.
