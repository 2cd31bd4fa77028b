# `admin reshape --type at=date_nanos` moved every date to 1970

Found by a model's independent test of loading and the tools.

**How it showed.** The field had the format `epoch_second`. The reshape listed no misfit and switched. From `scaled_float` to `double`, 1.01 likewise became 1.005.

**The cause.** The command sent only the type, and nothing compared values.

**The fix.** The command keeps the sub-fields, and the options that the new type takes. It refuses to narrow a field that has `ignore_malformed` or `"coerce": true`, which would hide the misfits. The copier reads each changed field by both definitions, and a value that would change unasked is a misfit: see [the design](../what-a-reshape-changes.md).

**The test.** `ChangedValuesTest`, `RetypedFieldsTest` and `ReshapeTest.aValueThatWouldChangeIsAMisfitUnlessThatIsAskedFor`.

**Cost.** The copying node parses each document twice more for each field that is compared. A widening with the same options is not compared. This was not timed.
