# A manual that a newcomer reads

## The problem

At 09c368c4 the manual was exact, and of little use to someone who had not chosen Cutline yet. About half of the README was rare bugs with the names of their tests, and it never said why to choose the product.
There was no tutorial. The field's word for what the engine does, *semi-join*, stood on no page, while a dozen private words stood on many. The demo's best supplier had a name like "ianfl asfrtkpq".

## Where things went

The README keeps a line for each kind of open loss or wrong answer, and is about 640 words. Bugs have [their own page](../docs/known-issues.md), and the fault model moved beside [the limits](../docs/limits.md).
Reading that page against `repro/cases.txt` showed three cases that the manual had not listed (K38, K39, K61), beside this round's.

Filing some 200 bugs under rules took seven new rules. Bugs of names and cuts, of nodes that were behind, of late requests, of clocks, of copies and of two builds fitted none of the old ones.
The filing is model-labelled, by each entry's title and first lines, and an entry that broke several rules stands under one.

## Links

Nothing checked them. The move of the join index to its own module left 17 dead in the tree, and the archive shipped pages that linked to sources and a changelog that it did not hold.

| for the archive's links to sources | |
| --- | --- |
| ship the sources too | It doubles as a source release, and `bin/cutline` takes a `pom.xml` beside it as an order to build |
| point them at a public copy | The project knows of no address of its own |
| **turn them into their text** | Chosen. A class's name is enough to find it, and it takes only `sed`, so building needs no Python |

`bin/check_links.py` checks files and anchors. `bin/lint` runs it on the tree, and on the output of `bin/copy_pages.sh`, which is the very step that `bin/cutline archive` takes. So the check needs no build, and takes about 2 s.
It was seen to fail on those 17. It follows no link to another host, and knows only inline links, which are all that the pages use.

## The demo's names

Better names in the generator would have changed every benchmark's bytes and the words that `search` looks for. So `Dataset.withCompanyNames` replaces one field for the demo alone. It still draws the old name, which keeps the fields after it the same.
The names are put together from syllables. Countries, regions and tiers are still codes such as `C07` and `r3`.

## The tutorial

Every command of [docs/start.md](../docs/start.md) was cut out of the page and run in a fresh clone of c2a55d31, and its steps in a browser were driven in Chromium. **CI does not run it.**

- **conda-forge's Superset 4.1.2 does not start as it is resolved.** With Flask-Limiter 3.13 it fails on an import. With WTForms 3 its login page gets 500, since WTForms-JSON 0.3.3 patches an older signature. Our first guess, `flask-limiter<4`, was not low enough.
  The limits on marshmallow and setuptools are precautions, and were not tried without.
- The dashboard is imported from `deploy/superset`, since five charts by hand are dozens of clicks.
- It has no chart over time. The demo's new orders all fall on one day while its old ones are deleted, so such a chart becomes one spike.
- After `kill -9` of a node, the 15 requests of the next three refreshes all got 200, and the totals went on moving. Their rows were not checked.
- SQL Lab marks every query as wrong, since its own check calls `ecpg`, which is not installed. The query runs.
- `pg_terminate_backend` and `CREATE TABLE` were sent through psql, and refused. Those are what Stop and uploads need.

## Time to the first answer

`bin/cutline demo` in that clone, with no `build/` and with Maven's libraries already downloaded, until it had printed its join: **58, 55 and 59 s.**
It had three cores of an Intel Xeon at 2.1 GHz, a virtual machine whose other 29 were busy. The tutorial's step 3 took 64 s beside the demo, with Superset's packages already downloaded.

## Figures that only the manual held

Four stood in `docs/performance.md`, and in no entry or file of results. Each is listed with the commit that wrote it there.

| figure | commit | measured again |
| --- | --- | --- |
| 45.9 bytes an order | 8fff3b9a | At 07296396, by the page's command: 45.9 at its first report, and 46.5 after an hour's share of writes |
| 38.9 bytes a supplier, and 69.7 an irregular order | 8fff3b9a | No. [The earlier run](lean-segments.md#its-bytes-and-time) had 36.9 and 71.0 |
| 7.1 to 7.4 s for the first join at a named cut | 17b0f921 | No |

The 2.3 cores for 20,000 writes a second did not say that no join ran, so that the nodes had no join index to keep current. The page now does.
