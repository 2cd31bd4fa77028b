# One reply of S3 that was cut short failed a snapshot or its deletion

**Found by** a model's independent test of snapshots.

**Cause.** The SDK retries no listing that it cannot read or parse. It takes a 404 whose body is cut for an error without a code, and not for a missing key. Our own check that a listing is whole came after its retries.

**Fix.** All three now count among the SDK's six attempts.

**Failed attempt.** A rule for retries alone missed a connection that ends before the body's first byte: that failure never reaches the rule. So a page is read whole before the SDK parses it.

**Test.** `S3ListingTest`, whose eight cases of cut replies failed without the fix.

**Cost.** A lasting error without a code, such as a proxy's, is reported after six attempts.
