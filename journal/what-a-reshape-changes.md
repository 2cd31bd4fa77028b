# A reshape changes only what was asked

**The problem.** The hidden index had a second definition. It was copied once, from a state that could be old, and then kept up by merging in whatever the holder had. A merge cannot tell a field that was dropped from one that is missing.
That gave [702](bugs/702-a-reshape-spoiled-backups.md), [703](bugs/703-a-reshape-undid-replicas.md), [714](bugs/714-a-misfit-became-null-at-the-switch.md) and [772](bugs/772-a-revert-kept-a-sub-field.md). And nothing compared values, which gave [713](bugs/713-a-new-type-moved-dates.md).

**The rule.** The terms name the fields in which the two indices differ. For those names each index keeps its own definition, or none. All else comes from the holder, at every step and with every page (`FollowerDefinition`).

These were settled by argument, so they have no numbers.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What do the terms hold? | The names | Both definitions of each field. The two mappings have those already |
| A sub-field that the request does not list | It is dropped, as "the whole new definition" says | To keep it. No request could then drop one, or undo 772 |
| A `format` that is dropped in silence | Each value that it changes is a misfit | To refuse the request. Most such requests change no value, and worked before |
| Where are values compared? | In the copier, which sees every version of every document once | In `checking`, by a digest of columns. It would not name the document, would miss later writes, and could not allow a NULL that was asked for |
| Are they compared on the way back? | No. A revert asks for the old definition | Yes. After `date` became `date_nanos`, 101 writes with microseconds would stop the reshape, with no way to accept them |
| How does a user accept a change? | By naming the option in the definition | A flag of the request, which would accept every field's changes at once |
| How do spoiled backups restore? | Exactly, by an option that says so | By mending the sub-field, which would change a column's type |
| A reshape that 5ab525a0 began | It goes on by the merge | To work its terms out. Its follower has been merged already, and its request is gone |

**What is left.** A new dynamic field is not refused for the hidden index's limit of 1,000 fields, since a reshape must not fail a write. The switch then waits, and says why.
