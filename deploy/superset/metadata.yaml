# The dashboard of docs/start.md, in the form that `superset import-directory` reads.
version: 1.0.0
