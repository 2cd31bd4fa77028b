# Warming the new index before an alias moves

**The problem.** After the small side's alias had moved, joins waited or were refused until the new index was numbered and its keys were learnt: 25 s in the model, and minutes at the real size ([732](bugs/732-new-edition-stops-joins.md)). That work cannot be made much shorter, so it must come first.

| option | why not |
| --- | --- |
| tell users to run their joins on the new index first | it was the manual's advice, and is no fix |
| number any new index that looks like an edition of a joined one | it takes heap for copies that nobody will join, and an alias may move at once after the load |
| acknowledge, and let queries read the old index until the new is warm | an acknowledged change must hold for every later request |
| warm for a few seconds, within a client's usual timeout | it leaves the gap at the only size where that matters |
| **the request waits, as a reshape does** | chosen |

It was first rejected because clients give that request seconds. But only an index of a million documents, under an alias that recent queries have named, waits at all. A client that hangs up has changed nothing, its retry goes on from what was built, and `timeout` bounds the wait. **It costs** such a request at least 5 s, and a program with a short timeout must send `timeout` or wait longer.

## What the first version got wrong

Both faults were the reshape's too. The model had shown neither on quiet cores.

| on busy cores | the cause | now |
| --- | --- | --- |
| the alias moved after 17 s, while keys were still being learnt. 52% of a minute's joins were answered | Most likely a node had not answered in 2 s, which counted as ready. Numbering did not count as building at first, and one look after a long round could pass for five quiet seconds | Silence counts as building for 30 s, and quiet counts from the first look that finds it |
| live joins slowed to seconds during the replay, and `columns` reached 918 MB of 693 | A replayed join sent its keys after a quarter of its three seconds, and a look-up built the new key's dictionary at once. Dictionaries were 20% of a profile | A replay waits until it times out. Its look-ups end while only another edition's keys are known |

With both mended `columns` reached 782 MB. They were not measured apart.
