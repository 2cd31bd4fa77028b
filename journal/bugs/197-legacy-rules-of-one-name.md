# Two legacy templates refused every write to a new index

**Found by** a model's independent test of the fix of bug 107.

**How it showed.** A higher template overruled a dynamic rule by its name, from `scaled_float` to `double`. Each write to a new index got 400.

**Cause.** That fix merged rules of one name key by key, which gave a `double` a `scaling_factor`.

**Fix.** A field or a rule of another type inherits only the options that its type takes, as the mapping's parser judges them. So a `date_nanos` keeps the `format` of a `date` below it.

**Test.** `SearchTest.anotherTypeKeepsOnlyTheLegacyDefaultsThatItTakes`, `repro/fixed/legacy_rules_of_one_name_refuse_every_write.py`.
