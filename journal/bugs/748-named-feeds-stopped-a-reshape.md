# With 16 named feeds a reshape never copied

Found by a model's independent test of reshapes.

**How it showed.** The reshape was accepted, and stayed at `copying`. Any writer could also move or end its hold on deletes.

**The cause.** It held deletes under an ordinary name.

**The fix.** From wire level 10 on it uses `_reshape`, which no client can name and which does not count. One that began before that keeps its old name.

**The test.** `FeedPropertyTest.aReshapeTakesNoneOfTheFeedsNames`.
