SELECT name, lower(name), upper(name), initcap(name), length(name), octet_length(name), reverse(name), ascii(name) FROM makers
SELECT substring(name FROM 2 FOR 3), substring(name FOR 1), substr(name, 0, 2), left(name, -1), right(name, 2) FROM makers
SELECT position('c' IN name), strpos(about, 'wire'), replace(name, 'c', '--'), split_part(about, ' ', 2) FROM makers
SELECT trim('  a '), trim(LEADING 'aA' FROM name), trim(TRAILING FROM name), rtrim(name, 'e'), lpad(code, 4, '*') FROM makers
SELECT name || '/' || country, name || rating, id || code, concat(name, country, active, since), concat_ws('-', code, id) FROM makers
SELECT 'it''s', E'a\tb\\\u00e9', $$x'y$$, 'a' || 1 + 2
error SELECT id || id FROM makers
error SELECT length(id) FROM makers
error SELECT substr(name, 1, -id) FROM makers

SELECT id FROM makers WHERE name LIKE 'A%'
SELECT id FROM makers WHERE name ILIKE 'a_ME'
SELECT id FROM makers WHERE name NOT LIKE '_'
SELECT id FROM makers WHERE name LIKE ''
SELECT id FROM makers WHERE name ILIKE 'zoË%'
SELECT id FROM makers WHERE name LIKE '%\%\_%'
SELECT id FROM makers WHERE name LIKE '100!%%' ESCAPE '!'
SELECT id FROM makers WHERE about LIKE '%wire' OR about = 'nuts' OR about = 'steel'
SELECT id FROM makers WHERE name LIKE ?{text %me}
SELECT id FROM makers WHERE code IN ('m1', '', 'M0', 'm3') AND code <> 'm3'
SELECT m.id FROM makers m WHERE m._id IN ('1', '3', '03', 'x')
error SELECT id FROM makers WHERE id LIKE '1'
SELECT id, name ~ '^A.*e$', name ~* '^a', name !~ '\d{3}%', name !~* 'ZO|[[:digit:]]', name ~ '^.$', name ~ code, name !~~ 'a%' FROM makers
SELECT id FROM makers WHERE about OPERATOR(pg_catalog.~) '(?:wire|nuts)$' AND name OPERATOR(pg_catalog.~~) '%c%'
SELECT E'a\nb' ~ 'a.b', E'a\nb' ~ '^b', E'a\n' ~ 'a$', 'a.b' ~ 'a\.b', 'a\b' ~ 'a\\b', 'é' ~ '\w', '' ~ ''
unsupported SELECT id FROM makers WHERE about ~ '\bwire'
unsupported SELECT id FROM makers WHERE about ~ '(e)\1'
SELECT id FROM makers WHERE name ~* 'ZOË'
unsupported SELECT id FROM makers WHERE name SIMILAR TO 'A%'
SELECT substring(name FROM '1') FROM makers

SELECT id FROM makers WHERE match(about, 'steel')
SELECT id FROM makers WHERE match(about, 'NUTS, paper')
SELECT id FROM makers WHERE NOT match(about, 'wire')
SELECT id FROM makers WHERE match(about, '') OR match(about, 'nut')
SELECT id, match(about, ?{text and}), match(country, 'de fr') FROM makers
SELECT s.id FROM sales s JOIN makers m USING (code) WHERE match(m.about, 'wire')
SELECT id FROM makers WHERE match(country, 'de fr') AND match(lower(about), 'Wire')

-- Where RE2 would read a pattern otherwise
SELECT '2024' ~ '^[0-9]{04}$', 'aa' ~ '^a{00,010}$', 'a{01}' ~ '^a\{01}$', '' ~ '^a{0}$', '0' ~ '[{01}]'
SELECT n, p, chr(n) ~ p, chr(n) ~* p FROM (VALUES (11), (32), (75), (92), (115), (134), (383), (8490)) c(n), (VALUES ('\s'), ('\S'), ('[\s]'), ('[^\sk]'), ('[x\S]'), ('[\\s]'), ('k'), ('[a-z]'), ('\W'), ('[[:cntrl:]]'), ('[:cntrl:]')) v(p)
unsupported SELECT 'a' ~ '[^\s'

-- An anchor cannot be repeated
SELECT 'a*' ~ '[^*]', 'a*' ~ '[$*]', '^^' ~ '\^*', 'a' ~ '(^)a', '{' ~ '^{'
unsupported SELECT 'a' ~ '^*'
unsupported SELECT 'a' ~ 'a${2}'
SELECT right('abc', -2147483648), right('abc', -2147483647), left('abc', -2147483648)

-- Letters and their case are those of Unicode, except under COLLATE "C"
SELECT s, lower(s), upper(s), initcap(s) FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
SELECT s, s ILIKE '%öztürk%', s NOT ILIKE 'ΟΔΟς%', s ILIKE 'izmir', s ILIKE '%n k', s ILIKE '𐐨_', s ILIKE ANY (ARRAY['%ŁÓDŹ%', 'x']) FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
SELECT s, s ~* 'öztürk', s !~* '^[à-ü]', s ~* '[^a-zß 0-9]', s ~* ANY (ARRAY['ŁÓDŹ']), s ~ '^\w+\s\w+$', s ~ '^[[:upper:]]', s ~* '^[[:upper:]]+$', s ~ '[[:punct:]]' FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
SELECT s, regexp_replace(s, '\W', '-', 'g'), regexp_replace(s, 'Ö', 'o', 'gi'), regexp_replace(s, '\w', '*'), regexp_count(s, '\w'), substring(s FROM '\w+'), regexp_match(s, '(\w+|x) (\S+)') FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
SELECT s, regexp_matches(s, '\w+', 'g') FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
SELECT s, regexp_matches(s, '\w+') FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
SELECT s, regexp_split_to_table(s, '\W+') FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
SELECT s, lower(s COLLATE "C"), initcap(s COLLATE "C"), s COLLATE "C" ILIKE '%öztürk%', s ~* 'Ö' COLLATE "C", s COLLATE "C" ~ '^\w+ ' FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
SELECT s, s COLLATE "C" < 'b', s COLLATE "C" ILIKE '%öz%', s ILIKE '%öz%', lower(s COLLATE "default") FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)
unsupported SELECT lower(t) FROM (SELECT s COLLATE "C" AS t FROM (VALUES ('Ayşe ÖZTÜRK'), ('öztürk ltd'), ('Straße 5'), ('ΟΔΟΣ Αθηνάς'), ('İzmir'), ('Kelvin K'), ('a b'), ('«Łódź»'), ('𐐀𐐨'), ('plain_1')) v (s)) w

-- The digits of every script are parts of words
SELECT similarity('港区芝１丁目２番', '港区芝９丁目８番'), similarity('شارع ١٢٣', 'شارع ٩٨٧'), 'hello' % 'hallo', 'hello' <-> 'hallo'
