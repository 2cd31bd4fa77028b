# The console

An analyst should be able to try Cutline with nothing but a browser, on a network with no way out. Documents, index names and other
people's SQL all end up on that page, so none of them can be trusted.

## Libraries, after all

The first console had none: we believed that they would mean npm in the build, or minified code in the repository, and did not try. Its chart
drew three series as one line, it opened empty, and 480 shards pushed the schema off a laptop's screen. The belief was wrong, since WebJars are Maven
dependencies like any other. The editor is now CodeMirror and the chart uPlot.

It is CodeMirror 5. Version 6 is many modules that import one another by bare names, which needs a bundler or an inline import map, and the policy
below forbids inline scripts; we did not try it. Neither library sets `innerHTML`, so the policy did not have to change. Completion is still ours,
because it offers the columns of every index in the query without an alias before them.

Screenshots found two things. The first example was chosen by names alone, and joined airports to makers on `country`, which gave no rows; it now
tries a sample first. And three nodes of 502 shards were taller than the screen, so a long strip has smaller squares.

Every element of ours is made by one function, whose strings become text nodes. The Content-Security-Policy allows only the node's own files, and
requires Trusted Types while allowing no policy, so that in Chromium an `innerHTML` added later throws.

## The plan is read from EXPLAIN's text

A structured form would have had to pass through `Engine`, reuse, and the replies of shares, all of which carry lines. The text proved
regular enough: each line is a row of its own, so a literal cannot forge one, nesting is by indentation, and a line that is not recognised
is shown as it is. The browser test fails if the wording of a scan's keys or figures changes. It does not cover unions, subqueries or
shortlists, which were only looked at, nor shares, which were not. If a second program ever reads plans, structure is the better choice.

A stage is drawn where it is first used and only named after that. So the picture is a tree, and CSS lays it out with no geometry of ours.

## What the browser taught us

- **Cancel ran the query again.** A cancelled query was answered with 408, and Chromium sends a request again, silently, when it gets
  408 on a connection that it has used before. The test pressed Cancel, and a minute later the query was still running. It is now 400,
  and the same step passes. No test with another client had noticed.
- **A dead node's copies have no node** in `_cat/shards`. We had guessed otherwise, and the first picture of a failover showed an empty
  node beside a heap of strays. The map now puts a silent copy where it last saw it.

Two more were foreseen. `JSON.parse` rounds 9007199254740993 and makes 1.50 into 1.5, so numbers are quoted before parsing. Java's
`HttpURLConnection` accepts `text/html` by default, so a browser is told by `application/xhtml+xml` instead.

## The map's cost

With 552 shards in three copies, `_cat/shards` is 144 kB and drawing it takes about 50 ms (three tries, on a busy machine). It and
`_cat/nodes` each ask every node, so the wait between looks is 2 s, or 100 ms for each node if that is more. With the page marked hidden
we counted no request in 5 s, against 16 when visible. A failover is faster than that, so the map often shows only its result: hence new
leaders keep a colour of their own for 15 s, and changes are logged. Each open console pays for itself; hundreds of them would want the
node to keep one answer for all.
