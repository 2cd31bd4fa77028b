# A value is kept or refused

**The problem.** 2b570f3 copied OpenSearch's coercions, which suit a search and not a sum. 19.99 in a `long` became 19 and `"01067"` became 1067, in dynamic fields too.
Arrays dropped their missing values, so in `[{"sku": "A"}, {"sku": "B", "discount": 10}]` the discount went to A. Every quarter was 1 January, and a week date was eight days early.
Each choice below was made by reasoning, and the cases of `FieldOptionsTest` for coercions and dates were seen to fail before it.

**Three levels.** A field of format 4 coerces nothing, since its log must replay alike. A new field takes what loses nothing. Only a mapping that itself says `"coerce": true` truncates.

| option for a dynamic `long` that meets 19.99 | why not |
| --- | --- |
| Widen the field | A column's type would change under prepared statements, held cuts and stored rows. |
| Map every number as a `double` | Ids above 2^53 would join wrongly. |
| Store NULL | A wrong sum, and as silent as 19. |
| **Refuse the document** | Chosen. Within the first document a fraction does win: `[1, 2.5]` is a `float`. |

**Arrays.** Each object of an array gives each array field below it at least one element. An object with several values for one field is flattened, and so does not pair up with its siblings.
To refuse it would have kept out ordinary documents, such as lines with tags, for which `= ANY` is right and no pairing exists. But `unnest("lines.sku", "lines.tags")` then gave one line's second tag to the next line.
An option in the mapping would not mend that, since dynamic fields and `import` would have to set it by themselves. The first guard was in the binder (`PairedArrays`, 886b2548), and failed a query where two fields of one object were
unnested in step and differed in length. It could not see a pairing by subscripts or through an expression, nor two flattened fields of equal length: all twelve such queries of
`noPlaceInAFlattenedArrayPassesForALine` gave an answer. The cause was that the reader of the source knew that it had flattened an array, and threw that away. A better analysis of the
statement would always miss a way for a value to travel, so the value carries it instead (`Pairing`): through casts, `coalesce`, unions, spills and the wire. Only the few operations that go
by place look at it. It holds a digest of the objects that gave the values, so `"lines.taxes.code"` and `"lines.taxes.rate"` still pair up with each other.
A query that turns the array into text and splits it again has left its places behind, and is not stopped.
The first version padded at every write, which is
10^8 steps for 100,000 empty objects under 1,000 fields. So only a query pads, for the one field that it reads.

**Dates.** `DateParts` builds the start of the period and then checks every part that was parsed against it, so no pattern can drop one. Weeks are ISO's through the formatter's locale.
`2024` in a new field is that year, as in OpenSearch. OpenSearch also takes the string `"20240106"` for milliseconds. Here strings of 5 to 10 digits, or of over 13, need a `format`.
Such a *number* stays milliseconds, as it always was.

**Still refused, though OpenSearch takes them:** an `unsigned_long` above 2^63 - 1, which needs a `numeric` column in storage, and a single-valued field inside an array of objects.

## The fine print at 10d010e9

Without a `format`, a date is ISO 8601 or milliseconds since 1970. As in OpenSearch, `2024` and `"2024-03"` are a year and a month, except that under `"coerce": false`
every number is milliseconds and a string needs its day. A string such as `"20240106"` or `"1700000000"` is refused, since it may be a day or seconds.

A `format` is `epoch_millis`, `epoch_second`, one of OpenSearch's common names or a Java pattern, or several with `||` between them. Names of months are English, and weeks are those of ISO 8601.
What a format leaves out is the start of the period, in UTC: `2024-Q3` is 1 July. A date is refused if it has no year, or if a part of it would be dropped, as with `hh` without `a`, or `YYYY` in place of `yyyy`.
