# One wide document stopped the feed, or a reshape

Found by a model's independent test of reshapes and the feed.

**How it showed.** A document of over 11.2 MB kept a reshape at `checking`, and one of about 15 MB gave the feed 503 for good.

**The cause.** The feed scanned `_source` as text, which is charged four times its size, against 64 MB. The check read it twice on one account.

**The fix.** The feed scans ids and numbers, and reads the sources as bytes. Their buffers take turns with those of `GET`s, and only what the page keeps is charged.

**The test.** `FeedPropertyTest.aWideDocumentIsChargedAboutItsSize`.
