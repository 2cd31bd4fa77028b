# A strict index took a number for an object with no fields (778)

**Found by** a model's independent test of the core, among random documents.

**How it showed.** With `"q": {"dynamic": "strict"}` in a strict index, `{"q": 19.99}` got 201 and had no column.

**The cause.** A value in an object's place was refused only on the way to that object's fields.

**The fix.** `DocumentParser.requireObjects` reads the source once more, only in an index that has such an object. That changes what a log entry does, so it begins with wire level 10. Copies are not checked, so that older backups restore.

At first that refused every value of a `binary` or disabled field too, since the mapping keeps those as objects that take no new fields. A model's independent test of this fix found it (1220).

**Tests.** `OneReadingTest.anObjectWithNoFieldsTakesNoValueFromLevelTenOn` and `aFieldThatIsNotReadTakesAnyValue`.
