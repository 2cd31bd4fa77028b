# A restored view read another index (844)

Found by a model's independent test of the operator's tools, with `restored_view_reads_another_index.py`, which CI runs.

**How it showed.** A view read the alias `orders` of `orders-2024`. By the restore that alias had passed to `orders-2025`. `restore` said that the view was as in the backup, and it gave the rows of 2025.

**The cause.** A view is restored by its statement, which binds by name.

**The fix.** A view must reach every restored index that it read in the backup. One that does not is dropped again and reported, and so are those that read it.
