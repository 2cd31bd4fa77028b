# Dates with a zone's name were stored as other instants

**Found by** a model's independent check of a record of requests.

**How it showed.** Under a format with `z`, `12:00:00 BST` was stored as 12:00 UTC, and `MST` in July an hour early. A time that a region has twice or never was guessed, and so was `12:00:00` under `hh` (`repro/fixed/zone_names_shift_dates.py`).

**Cause.** The JDK takes a name for some region that has used it, and applies that region's rules.

**Fix.** `DateReader` gives an abbreviation the one offset that it has in SQL. A long name has the offset with which its region's clocks went by it within the year. It refuses whatever means several instants or none. Searches read dates the same way.
Rows from below wire level 8 [keep the earlier reading](k18-zone-rules-differ.md), so replicas and replays agree.

At first an ambiguous date in an earlier document turned NULL when another field was updated, or a backup was restored. Now only a client's new value is refused, even under `ignore_malformed`.
A source that is read again, restored or imported gets the earlier builds' guess.

A model's independent test found that too (`repro/fixed/upgrade_turns_right_dates_into_null.py`), and that `ET` and `Pacific Time`, which name regions, were refused.
It also found that a range's day with an abbreviation ended at midnight in UTC, so that a deletion took up to 23 hours too much (`repro/fixed/day_with_a_zone_name_ends_in_utc.py`). Such a day now ends by its own offset.

A model's independent reading found that `Mountain Standard Time` in July had become -07:00. Java writes that for Phoenix, but Windows calls Denver so all year, and earlier builds read -06:00.
So a `Standard Time` is ambiguous while its region has summer time, except for Australia's, which Windows names otherwise. `Arabian Standard Time` and `Samoa Standard Time` always are, since Windows means other regions by them.

Another model's test found that a day with both an offset and a name, such as `2024-07-15 GMT+0800`, lost the offset, in documents and in a deletion's bounds (`repro/fixed/day_drops_the_offset_beside_a_zone_name.py`).
Without a time the JDK makes no instant, and `DateParts` went by the name's region. The day now begins and ends by its offset.

**Tests.** `DateReaderTest` and `ZoneEditionsTest.anAmbiguousDateIsRefusedOnlyIfItIsNew`.

**Cost.** `CST`, `IST`, `AST`, rare abbreviations and those long names need an offset beside them. An earlier document whose abbreviation was misread moves to the right instant when it is updated, or restored from a backup.

**Left.** Which names a format takes at all is still up to the JDK's locale data. `PST` and `BST` mean what they do in PostgreSQL, though Manila and Dhaka use them too.
