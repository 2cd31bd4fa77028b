# `adopt` vouched for a reshape's half-filled copy

Found by a model's independent test of the operator's tools.

**How it showed.** An index was deleted during a reshape. Its hidden copy was adopted with no doubt, with 50,000 of 300,000 documents.

**The cause.** `AdoptionPlan` asked only whether the replicas had all of their own groups' writes.

**The fix.** A replica whose shards were sealed is a doubt. The name in its definition decides only where no seal is known, since that file can miss a switch just before the deletion.

**The test.** `AdoptionPlanTest.anIndexThatFollowedAnotherMayLackItsWrites`. `ReshapeTest` now expects the refusal before it adopts a former index with `accept_data_loss`.

**Cost.** An index that is deleted in the moment of its seal is doubted too.
