# The work that was left out

2b570f3 holds some 50,000 lines that never landed: window functions, arrays, aliases, roles, `import`, splitting groups, rolling upgrades, and speed work. CI refused them for [one test](bug-51-test-of-the-metadata-blob.md), and
no outside check has seen them. Their own commits were not kept, so they are one commit, and the next returns the tree to f5f98ea. To take the work up again, start from `git diff f5f98ea 2b570f3`.
