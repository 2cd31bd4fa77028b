-- Run by OutsideClientsTest, which loads the data. A wrong count divides by zero, and so fails the run.
\set pairs random(1, 2500)
SELECT count(*) AS found FROM parts p JOIN makers m USING (maker) WHERE m.country = 'DE' AND p.n < 2 * :pairs \gset
\if :found != :pairs
SELECT 1 / 0;
\endif
