# A reshape that changed an option compared none of that field's values (1121)

**Found by** a model's independent test of reshapes, as a lead.

**How it showed.** `long` to `double` is blocked by 9007199254740993, which would lose a digit. With a `null_value` in the new definition it was not, and nor was `date_nanos` to `date` with a new `format`.

**The cause.** A request that changed `format`, `null_value` or `scaling_factor`, or dropped `coerce`, was taken to ask for any change.

**The fix.** The new value is compared with what the old type makes of the source under the new options. A new scaling factor allows its rounding. Only `"coerce": true` still allows anything.

**Test.** `ChangedValuesTest`.

**The cost.** Such a reshape parses that field twice more for each document, as others did already.
