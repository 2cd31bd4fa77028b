# A scroll's later pages searched for another term (824)

Found by a model's independent test of clients, with `scroll_changes_a_number_in_its_query.py`.

**How it showed.** A keyword was searched by the number `1.2345678E7`. The scroll lacked 15 of its 20 hits, and had 17 that do not match.

**The cause.** The id holds the search. Jackson writes a decimal of scale 0 as a whole number, which a keyword spells otherwise.

**The fix.** Such a number is written with `E0`, and so is read back as it was.

**Test.** `ContinuationTest.aNumberWithAnExponentIsTheSameTermOnEveryPage`.
