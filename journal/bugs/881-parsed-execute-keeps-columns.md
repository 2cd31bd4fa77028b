# A parsed `EXECUTE` kept its statement's columns uncharged (881)

**Found by** a model's independent test of the fixes of 719 to 745 (`881_parsed_execute_keeps_columns_uncharged.py`).

**How it showed.** About 240 of them, each over a deallocated statement with a column name of 800,000 characters, ended a node of 500 MB.

**The cause and the fix.** `PreparedCall` was charged for its text alone. It now counts its columns with their names, as does a shelved statement.

**Test.** `SessionChargesTest.aParsedExecuteIsChargedForItsColumns`. **Cost.** None to speak of.
