# A new assembler's first cuts refused aliases

**Found by** a model's independent check of the promises, in seed 74 of `wide_check.py`.

**How it showed.** After the assembler was stopped, transactions on other nodes failed with "an alias has changed" (`repro/fixed/first_cut_of_a_new_assembler_refuses_aliases.py`).

**Cause.** Until its catalog had caught up, it gave its cuts version 0 of the metadata.

**Fix.** It begins from the version that its own replica of the metadata has applied. That costs nothing.

**Test.** `CutServiceTest.theFirstCutsOfANewAssembler…`.
