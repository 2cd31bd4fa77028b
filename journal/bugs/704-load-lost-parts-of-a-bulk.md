# `load` of actions or hits had less than the file

**Found by** models' independent tests of outside files and of the operator's tools. Each load exited with 0.

| how it showed | cause | fix |
| --- | --- | --- |
| Half of a dump of two mapping types was gone | `_type` was dropped, and each type had counted its ids from 1 | `RepeatedIds` refuses an id that two types share, or two different hits. Types with ids of their own still load |
| `--null NA` gave the document `NA` a made-up id | It was applied to each line before the line's role was known | `BulkRows` gives the role first, and the option sees only documents |
| An `upsert`'s field had no column, and its time lost digits | `doc` and `upsert` were merged for the survey | Both are surveyed and rehearsed |
| The id `1e2` became `1E+2` | The number was parsed and printed | Its text is kept |

**Tests.** In `DataFileTest`: `anIdIsNoValue`, `twoDocumentsOfOneIdAreRefused` and `bothHalvesOfAnUpsertAreSeen`. The scripts `load_loses_parts_of_a_bulk_file.py`, `load_null_takes_the_id_of_an_action.py` and `load_overlooks_the_values_of_an_upsert.py`.

**Cost.** Eight bytes of memory for each action, and one more reading of a file that has types or hits and repeats an id.
