# A reshape kept an `ignore_malformed` that it was asked to drop

Found by a tester who had not written the reshape.

**How it showed.** A field had gained `ignore_malformed` by `PUT` of `_mapping`. A reshape to the same type without it was acknowledged, but the option stayed, and malformed values went on becoming NULL.

**The cause.** The hidden index takes on whatever its holder gains, and cannot tell whether that was before the request.

**The fix.** That request is refused.

**The test.** `ReshapeTest.whatCannotBeDoneIsRefusedAtOnceAndADeletionTakesBoth` fails without the fix.
