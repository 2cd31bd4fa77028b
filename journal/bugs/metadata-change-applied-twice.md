# A resent change to the metadata was applied again after 4,096 others

**Found by** a model's reading of the code, and staged only in simulation. A drain whose answer was lost came back after it had been called off.

**Cause.** The metadata remembers the outcomes of 4,096 requests, and a change is sent again for 20 s.

**Fix.** A resent request names a version from before its first attempt. If an outcome since then may have been forgotten, it gets 503 and changes nothing.

**Test.** `LateChangesTest.aChangeWhoseAnswerWasLost…`.

**Cost.** A field of wire level 8.
