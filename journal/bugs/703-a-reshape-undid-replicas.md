# A reshape undid an acknowledged `number_of_replicas`

Found by a model's independent test of reshapes.

**How it showed.** `PUT _settings` raised the replicas to 2 while a request for a reshape waited. After the switch the index had 0.

**The cause.** The request copied the setting from a state that it had read before it waited, and `SetReplicas` changes only a follower that exists.

**The fix.** `Begin` takes the number from the holder when it is applied, with any field that has been mapped since the plan. The request reads the index after its wait. The driver seals only once the follower's groups have as many voters as the holder's. It holds up a reshape of 5ab525a0 whose numbers differ, and says to set them again.

**The test.** `ReshapeRequestTest.whatIsAcknowledgedBetweenThePlanAndItsEntryStays`.
