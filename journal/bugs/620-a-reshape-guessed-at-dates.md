# A reshape guessed at ambiguous dates

Found by a tester who had not written the reshape.

**How it showed.** A `keyword` became a `date` of the format `yyyy-MM-dd HH:mm z`. `2024-01-06 10:00 IST`, which a write to that field is refused, became 10:00 UTC, and no misfit was listed.

**The cause.** A copy is parsed like a restored document, whose ambiguous dates are guessed as its origin guessed them. Here the origin had only text.

**The fix.** `NewDates` reads each field that becomes a date, or gets another format, as a client's write. What that refuses is a misfit, and blocks the switch.

**The test.** `ReshapeTest.textThatIsAnAmbiguousDateIsAMisfit` fails without the fix.

**The cost.** The copying node parses each source once for each such field. It was not timed. Other reshapes pay nothing.
