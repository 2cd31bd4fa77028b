# After a restore, a value that does not fit was NULL in silence (840)

Found by a model's independent test of the operator's tools, with `restored_backup_hides_a_misfit.py`.

**How it showed.** A dynamic index had gained the sub-field `amount.number`, which `"19.99"` does not fit, so its sum was refused. After a backup, a restore and one more write, the sum left that document out, and `_delete_by_query` took it for one without an amount.

**The cause.** A shard takes a field at a path that has always been dynamic to have come with its values, and never looks for misfits in it. A restore sends some documents before their fields, with `dynamic` off, and declares at its end that the index was always dynamic.
The shard applied that to the fields that it had already. A user's own `always_dynamic` did the same to every late field.

**The fix.** Only a field that is new to a shard is vouched for, and only if the shard's previous mapping was always dynamic there too. What an earlier build took on trust of a field that is younger than its shard is forgotten once.

**Test.** `FittingFieldsTest`.

**The cost.** The first query of a dynamic field parses the sources once if the field reached the shard in a restore, or with its first write after a restart, or under an earlier build.

The user's own `always_dynamic` was then found again by itself, as 843, with `always_dynamic_hides_a_misfit.py`. At first only sub-fields were forgotten, to spare that parse. That kept the wrong answer for those who had given the option to 5ab525a0.
