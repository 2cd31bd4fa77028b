# Beside many wide indices, drivers cannot list one table's columns (1043, open)

**Found by** a model's independent test of small heaps, with `drivers_cannot_read_a_large_catalog.py`. 5ab525a0 has it too.

**How it showed.** A node of 512 MB had 160 indices of 1,000 fields. By Parse and Bind, one table's `information_schema.columns` got 53200. A simple query was answered.

**The cause, as read.** `CatalogBinder.values` puts every row of a catalog into the plan, whatever the conditions. Parse's plan may still be charged while Bind makes another.

**To try.** Give a catalog's rows to the plan as they are read, or filter them by the table's name first. Nothing was tried.
