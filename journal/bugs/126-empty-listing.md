# Deleting one snapshot freed the files of the others

Found by a model's independent test of the outside libraries' edges, at fd08bf64.

**How it showed.** `repro/fixed/empty_listing_deletes_all_snapshots.py`: a gateway answered two listings with 200 and a page of its own.
The sweep saw no snapshot, and left 1 of 24 blobs.

**Cause.** The S3 SDK reads any reply of 200 as a page, and takes a page with no token for the last.

**Fix.** Each page must say whether it is truncated, have a token if it is, and hold as many keys as it says. Anything else fails the
listing, for every caller.

**Test.** `S3ListingTest`, with four such replies, as the first page and as the second.

**Cost.** A store whose listings lack `IsTruncated` cannot be a repository.

**Left.** A well-formed listing or a 404 was still believed. That became [N2](n2-stale-name-destroys-a-snapshot.md).
